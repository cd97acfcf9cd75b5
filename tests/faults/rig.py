"""A fleet to break: the daemons as an operator runs them, each at its own address, with recorders on them."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import store
from check import Verdict, has_all_copies, has_two_copies
from local_cluster import (FARFENCE, STARVED, Cluster, MiB, children_of, execute, farfence, flags, has_answered,
                           in_a_test, make_keys, process_state, wait_until)
from record import CLIENTS, PATIENCE, Recorder, Sampler, await_ok, sample_status
from room import GRACE


class Rig(Cluster):
    """Must be made in a network namespace of its own, since its addresses are fixed and it filters packets."""

    TESTS_UNBACKED = False
    UNBACKED_FROM_MIB = 512  # In tests. See `owned_memory` in conftest.py.
    OWN_SESSIONS = STARVED  # See conftest.py.

    def __init__(self, **options):
        self.memory = Path(tempfile.mkdtemp(prefix="farfence-faults-", dir="/dev/shm"))
        self.memory.chmod(0o755)
        self.record = self.memory / "record"
        self.record.mkdir()
        self.recorders = []
        self.donors, self.hosts = [], []
        self._options, self._wrappers, self._daemons = {}, {}, {}
        self._seeds = itertools.count(1)
        self._sampler = self._room_sampler = None
        self._paused, self._cut_off, self._killed = set(), set(), set()
        super().__init__(**options)

    def up(self, donors=3, hosts=1, donor_mib=512, domains=None, cache="64M", link="25Gbit", latency="3us",
           unbacked=False, **host_options):
        """`donor_mib` and `domains` may have an entry for each donor. In tests, only small donors take their size."""
        make_keys(self.dir)
        self._link, self._latency = link, latency
        self._first_donors, self._unbacked = donors, unbacked
        for index in range(donors):
            self.add_donor(donor_mib if isinstance(donor_mib, int) else donor_mib[index], domains and domains[index])
        for _ in range(hosts):
            self.add_host(cache=cache, **host_options)
        self.await_health()
        self._sampler = sample_status(self.record, self.cli)

    def close(self):
        """A sampler's failure is raised only once everything has been ended."""
        def stop_sampler(stop):
            with contextlib.suppress(OSError):  # What it watched has died, which the test has reported already.
                stop()

        with contextlib.ExitStack() as closing:  # In reverse order.
            closing.callback(shutil.rmtree, self.memory)
            closing.callback(super().close)
            for stop in [self._leave_room, self._stop_sampling, *(each.stop_watching for each in self.recorders)]:
                closing.callback(stop_sampler, stop)

    def _stop_sampling(self):
        sampler, self._sampler = self._sampler, None
        if sampler:
            sampler.stop()

    def watch_room(self):
        """Call it before any recorder starts. The verdict then admits a refused fork where room.py finds no room."""
        self._room_sampler = Sampler(self.record / "room.jsonl", 0.01, lambda: {"donors": self._holdings()})

    def _leave_room(self):
        sampler, self._room_sampler = self._room_sampler, None
        if sampler:
            sampler.stop()

    def _holdings(self):
        return {name: {**store.holdings(self.store(name)), "domain": self._options[name]["failure_domain"],
                       "capacity": int(self._options[name]["size"][:-1]) // 4,
                       "hindered": name not in self._daemons or name in self._paused or name in self._cut_off}
                for name in self.donors}

    def _families(self):
        return {family for donor in self._holdings().values() for family in donor["copies"]}

    def cli(self, command, *words, **how):
        return farfence(command, *self._fleet_flags(), *words, **how)

    def _fleet_flags(self):
        seeds = [self.address(f"donor{index}") for index in range(max(self._first_donors, len(self.donors)))]
        return flags(config="/dev/null", key_file=self.dir / "key", seeds=seeds)

    def socket(self, host=0):
        return self.memory / "sockets" / f"host{host}.sock"

    def prefix(self, host=0, **options):
        return [str(FARFENCE), "run", *flags(socket=self.socket(host), **self.run_options | options), "--"]

    # Nodes.

    @staticmethod
    def ip(node):
        role = node.rstrip("0123456789")
        return f"127.0.{1 if role == 'donor' else 2}.{int(node[len(role):]) + 1}"

    def address(self, node):
        return f"{self.ip(node)}:7400"

    def store(self, donor):
        return self.memory / f"{donor}.store"

    def members_on_disk(self, name):
        files = (self.dir / f"{name}.identity").glob("members*.json")
        return {entry["name"] for file in files for entry in json.loads(file.read_text())["members"]
                if not entry["forgotten"]}

    def copy_store(self, donor):
        copy = self.memory / f"{donor}.old"
        execute(["cp", "--sparse=always", self.store(donor), copy])
        return copy

    def add_donor(self, mib=512, domain=None):
        name = f"donor{len(self.donors)}"
        self.donors.append(name)
        self._options[name] = {"size": f"{mib}M", "store": self.store(name), "failure_domain": domain or name,
                               "identity_dir": self.dir / f"{name}.identity",
                               "unbacked": self._unbacked or (in_a_test() and mib >= self.UNBACKED_FROM_MIB)}
        self.start_node(name)
        return name

    def add_host(self, **options):
        name = f"host{len(self.hosts)}"
        self._options[name] = {"socket": self.socket(len(self.hosts)), "state_dir": self.memory / f"{name}.state",
                               "identity_dir": self.dir / f"{name}.identity", "polling_cores": 1, **options}
        self.hosts.append(name)
        self.start_node(name)
        return name

    def configure(self, name, **options):
        """For its next start."""
        self._options[name].update(options)

    def wrap(self, name, words):
        """Its next starts go through that command, which must exec the daemon. A host then has no successor."""
        self._wrappers[name] = words

    def command_of(self, name, **changes):
        options = {"name": name, "listen": self.address(name), "link": self._link, "inject_link": self._link,
                   "inject_latency": self._latency, **self._options[name], **changes}
        role = "donor" if name in self.donors else "host"
        if role == "host" and self._wrappers.get(name):
            options.setdefault("no_successor", True)
        return [*self._wrappers.get(name, []), FARFENCE, role, *self._fleet_flags(), *flags(**options)]

    def daemon(self, name):
        return self._daemons[name]

    def start_node(self, name, empty=False, own_session=False, prefix=()):
        """Does not wait for it. With empty=True it starts as after a reboot.

        In the test's session it is loaded at nice 0 beside threads at -20, which can take seconds on full cores.
        """
        if empty and name in self.donors:
            self._options[name]["store"].unlink()
        elif empty:
            shutil.rmtree(self._options[name]["state_dir"])
        with open(self.dir / f"{name}.log", "a") as log:
            self._daemons[name] = self.spawn([*prefix, *self.command_of(name)], own_session, stdin=subprocess.DEVNULL,
                                             stdout=log, stderr=log)

    def revive(self, donor):
        """Starts it, and returns as soon as it listens. No host need have noticed."""
        starts = self.logs()[donor].count("listens on")
        self.start_node(donor)
        wait_until(lambda: self.logs()[donor].count("listens on") > starts)

    def pid(self, name):
        """The daemon's."""
        started = self.supervisor(name)
        return (children_of(started) or [started])[0] if self._is_supervised(name) else started

    def supervisor(self, name):
        assert self._daemons[name].poll() is None, f"{name} ended with status {self._daemons[name].returncode}"
        return self._daemons[name].pid

    def _is_supervised(self, name):
        return name in self.hosts and "--no-successor" not in self._daemons[name].args

    def kill(self, *names, signal_number=signal.SIGKILL):
        family = []
        for name in names:
            self._killed.add(self._daemons[name])
            if self._is_supervised(name) and signal_number == signal.SIGKILL:
                family += children_of(self.supervisor(name))
                os.killpg(self.supervisor(name), signal_number)
            else:
                os.kill(self.supervisor(name), signal_number)
        for name in names:
            self.await_exit(name)
        wait_until(lambda: not any(map(process_state, family)), PATIENCE, what="the daemon to end")

    def pause(self, name):
        self._paused.add(name)
        super().pause(name)

    def resume(self, name):
        super().resume(name)
        self._paused.discard(name)

    def await_exit(self, name):
        self._paused.discard(name)
        return self._daemons.pop(name).wait(PATIENCE)

    def restart(self, *names, empty=False):
        self.kill(*names)
        for name in names:
            self.start_node(name, empty)

    def restart_at_random(self, name, dice, times, longest_gap):
        """Then waits for the recorders to make progress."""
        for _ in range(times):
            time.sleep(dice.uniform(0, longest_gap))
            self.restart(name)
        self.await_progress()

    # The network. Packets are dropped on arrival, so that a sender learns nothing.

    def cut(self, senders, receivers, both_ways=True, percent=100):
        pairs = [(senders, receivers), (receivers, senders)][:1 + both_ways]
        rules = [f"{self._between(*pair)} numgen random mod 100 <= {percent - 1} drop;" for pair in pairs]
        self._filter(rules)
        for one, other in (senders, receivers), (receivers, senders):
            if percent == 100 and set(other) & set(self.hosts):
                self._cut_off.update(one)

    def ration(self, senders, receivers, mib):
        """Cuts that way once so much has passed."""
        self._filter([f"{self._between(senders, receivers)} quota over {mib} mbytes drop;"])

    def _between(self, senders, receivers):
        return f"ip saddr {{ {', '.join(map(self.ip, senders))} }} ip daddr {{ {', '.join(map(self.ip, receivers))} }}"

    def garble(self, offsets, percent):
        """For each offset, overwrites that byte in some of all the datagrams. Loopback checks no UDP checksum."""
        self._filter([f"udp length > {8 + offset} numgen random mod 100 < {percent} @th,{8 * (8 + offset)},8 set 0x55;"
                      for offset in offsets])

    @staticmethod
    def _filter(rules):
        execute(["nft", "table ip cuts { chain input { type filter hook input priority 0;", *rules, "}; }"])

    def heal(self):
        execute(["nft", "delete table ip cuts"])
        self._cut_off.clear()

    def alive(self):
        return sorted(self._daemons)

    def others(self, *names):
        return [node for node in self.donors + self.hosts if node not in names]

    # Programs.

    def recorder(self, name="recorder", host=0, **terms):
        """See Recorder. Unless told otherwise, it has 4 MiB of cache for 32 MiB of memory."""
        terms = {"limit": 4 * MiB, **terms}
        families = self._room_sampler and self._families()
        self.recorders.append(Recorder(self.record, self.socket(host), name, next(self._seeds), spawn=self.spawn,
                                       **terms))
        if self._room_sampler:
            [family] = self._families() - families
            self.recorders[-1].note_terms(family=family, pid=self.recorders[-1].process.pid)
        return self.recorders[-1]

    def clean_recorder(self, *words, **terms):
        """A recorder with no dirty page. One pass may not do, since a slow write-back can be recalled."""
        recorder = self.recorder(*words, seals=True, **terms)

        def writes_nothing():
            before = self.counter("pages_written")
            recorder.do("clean")
            return self.counter("pages_written") == before

        wait_until(writes_nothing, PATIENCE)
        return recorder

    def load(self, **terms):
        """Sets to work one unmodified program, and one on the library that has a reservation."""
        return [self.recorder("plain", plain=True, **terms).do("work"),
                self.recorder("library", reserve=2 * MiB, **terms).do("work")]

    def neighbour(self, habit, mib, wait=True, **options):
        """Starts clients/neighbour.cpp."""
        process = self.start([CLIENTS / "neighbour", habit, mib * MiB, next(self._seeds)], name=habit, **options)
        if wait:
            await_ok(process, f"a neighbour to {habit}")
        return process

    def reap(self, process):
        self._programs.remove(process)
        process.communicate()

    def running(self):
        return [recorder for recorder in self.recorders if recorder.process.returncode is None]

    def await_progress(self, events=1000):
        for recorder in self.running():
            recorder.await_progress(events)

    # Observing.

    def status(self):
        """Fails if a daemon has ended that was not killed. Another thread may be killing one."""
        for name, daemon in list(self._daemons.items()):
            assert daemon.poll() is None or daemon in self._killed, \
                f"{name} ended with status {daemon.returncode}: {self.logs()[name][-300:]}"
        return super().status()

    def status_of_all_donors(self):
        """Totals leave out a donor that was too slow to answer."""
        return self.wait_for(lambda status: all(donor["state"] == "up" for donor in status["donors"]))

    def entry(self, status, name):
        """A node's part of the status. One that has never answered has no name there."""
        return next((node for node in status["hosts"] + status["donors"] if node["address"] == self.address(name)), {})

    def counter(self, name):
        """The sum of a counter over the donors that answer."""
        return sum(donor["counters"][name] for donor in self.status()["donors"] if has_answered(donor))

    def wait_for(self, condition, timeout=PATIENCE):
        return super().wait_for(condition, timeout)

    def await_problem(self, code):
        return self.wait_for(lambda status: code in [problem["code"] for problem in status["problems"]])

    def await_two_copies(self):
        return self.wait_for(has_two_copies)

    def await_all_copies(self):
        return self.wait_for(has_all_copies)

    def await_health(self):
        """Waits until every host sees every running donor, and every page has all its copies."""
        def is_whole():
            if self.cli("status", check=False).returncode:
                return False
            status = self.status()
            running = {name for name in self._daemons if name in self.donors}
            views = [self.entry(status, name).get("donors", []) for name in self._daemons if name in self.hosts]
            return has_all_copies(status) and all(
                running <= {donor["name"] for donor in view if donor["state"] != "down"} for view in views)

        wait_until(is_whole, PATIENCE, what="the fleet to be whole")

    def await_members(self):
        """Until each donor has every other node on disk, and each host every donor."""
        wait_until(lambda: all(self.members_on_disk(donor) == set(self.others(donor)) for donor in self.donors)
                   and all(self.members_on_disk(host) == set(self.donors) for host in self.hosts),
                   what="the nodes to know each other")

    def await_heartbeat(self, host, donor):
        """Until the donor has had one from now on."""
        def heard_at():
            asked_at = time.monotonic()
            [seen] = [each for each in self.report_of(donor)["hosts"] if each["address"] == self.address(host)]
            return asked_at - seen["seconds_since_heard"]

        began = time.monotonic()
        wait_until(lambda: heard_at() > began, what=f"a heartbeat from {host} to {donor}")

    def await_cgroup_survey(self):
        """Until host0 has looked at its programs' cgroups from now on. One survey may be under way."""
        goal = self.report_of("host0")["cgroup_surveys"] + 2
        wait_until(lambda: self.report_of("host0")["cgroup_surveys"] >= goal, what="a survey of the cgroups")

    def outlast_grace(self):
        time.sleep(GRACE + 1)

    def verify(self, **allowances):
        """Has every recorder read all its memory back, and holds the whole record against the promises."""
        for recorder in self.running():
            recorder.do("rest")
        self._stop_sampling()
        self._leave_room()
        with open(self.record / "status.jsonl", "a") as samples:
            print(json.dumps({**self.await_all_copies(), "time": time.monotonic()}), file=samples)
        for recorder in self.running():
            recorder.finish()
        self.status()
        self.check_takeovers()
        verdict = Verdict(self.record, **allowances)
        print(verdict)
        assert not verdict.broken, verdict.broken
        return verdict.figures
