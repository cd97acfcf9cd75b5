"""Small runs, and what an operator sees of their terms."""

import json
import os
import select
import shutil
import signal

import store
from local_cluster import MiB, process_state, wait_until
from record import PATIENCE
from users import NOBODY, as_nobody

# Says "ready", and then carries out each line that it is given.
SHELL = ["sh", "-c", 'echo ready; while read line; do eval "$line"; done']


def next_line(process, patience=PATIENCE):
    assert select.select([process.stdout], [], [], patience)[0], f"no answer in {patience} s"
    return process.stdout.readline().strip() or f"ended with status {process.wait()}"


def tell(process, line):
    print(line, file=process.stdin, flush=True)


def ask(process, line):
    tell(process, line)
    return next_line(process)


def shell(rig, name, nobody=False, popen=None, **terms):
    """A run of one shell, once it has started."""
    prefix = as_nobody(rig, name=name, **terms) if nobody else rig.prefix(name=name, **terms)
    process = rig.spawn([*prefix, *SHELL], **(NOBODY if nobody else {}), **(popen or {}))
    assert (answer := next_line(process)) == "ready", f"{name} {answer}"
    return process


def terms_of(rig, name):
    """Its reservation and limit in MiB, and its class."""
    run = json.loads(rig.cli("explain", name, "--json").stdout)
    assert "ended_seconds_ago" not in run, f"{name} has ended"
    return run["reserved_bytes"] / MiB, run["limit_bytes"] / MiB, run["class"]


def reserved_mib(rig, process):
    return sum(each["reserved_bytes"] for each in rig.partitions() if each["pid"] == process.pid) / MiB


def remove_second_names(state):
    """Of the host's files in that folder. Nothing then saves them from being deleted or replaced."""
    shutil.rmtree(store.second_name(state))


def start_host(rig, **settings):
    """Returns None once it serves, or else its exit status."""
    starts = rig.logs()["host0"].count("listens on")
    rig.configure("host0", **settings)
    rig.start_node("host0")
    daemon = rig.daemon("host0")
    wait_until(lambda: daemon.poll() is not None or rig.logs()["host0"].count("listens on") > starts, PATIENCE)
    return None if daemon.returncode is None else rig.await_exit("host0")


def restart_host(rig, **settings):
    rig.kill("host0")
    assert start_host(rig, **settings) is None, f"the host does not start: {rig.logs()['host0'].splitlines()[-1]}"
    rig.await_health()


def stopped_hog(rig, mib):
    """It holds that much of the cache, and gives none back until it is continued."""
    hog = rig.neighbour("dirty", mib)
    os.kill(hog.pid, signal.SIGSTOP)
    wait_until(lambda: process_state(hog.pid) == "T")
    return hog
