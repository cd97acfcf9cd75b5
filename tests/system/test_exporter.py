"""The exporter and the other commands, on a fleet whose seeds and names are not as expected."""

import contextlib
import os
import re
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from holder import Holder
from local_cluster import FARFENCE, MiB, wait_until
from test_config import fleet  # noqa: F401
from test_observing import get, start_exporter

pytestmark = pytest.mark.at_once  # Small programs stand for paged ones here.


@pytest.fixture
def start_scraping(fleet):  # noqa: F811
    """Given the exporter's seeds, returns a function that scrapes it."""
    def start(*seeds):
        exporter = fleet.daemons["metrics"] = subprocess.Popen(
            [*fleet.own_names(), FARFENCE, "metrics", "--config", fleet.config, "--seeds", ",".join(seeds),
             "--listen", f"{fleet.ip}:0"], stdout=subprocess.PIPE, text=True)
        with exporter.stdout as output:
            url = re.search(r"http://\S+", output.readline())[0]
        return lambda: get(url)

    return start


def test_the_exporter_uses_a_seed_once_it_resolves(fleet, start_scraping):  # noqa: F811
    scrape = start_scraping(f"{fleet.ip}:7400", "late.invalid:7401")
    Path(fleet.dir, "hosts").write_text(f"{fleet.ip} late.invalid\n")
    fleet.stop("donor-0")
    wait_until(lambda: 'farfence_host_up{host="host-0"} 1' in scrape(), timeout=10, what="the second seed to be used")


def test_a_host_among_the_seeds_is_not_taken_for_a_donor(fleet, start_scraping):  # noqa: F811
    host, donor = f"{fleet.ip}:7410", f"{fleet.ip}:7400"
    status = fleet.status("--seeds", f"{host},{donor}")
    assert (status["health"], len(status["hosts"]), len(status["donors"])) == ("ok", 2, 3)
    fleet.cli("ok-to-stop", "donor-1", "--seeds", f"{host},{donor}")
    assert 'farfence_health{verdict="ok"} 1' in start_scraping(host, donor)()
    assert "a host" in fleet.status("--seeds", host)["donors"][0]["cause"]


def test_a_donor_whose_name_is_not_utf8_is_forgotten(fleet):  # noqa: F811
    def known():
        return [len(host["donors"]) for host in fleet.status()["hosts"]]

    fleet.start("donor", 3, "--name", os.fsdecode(b"caf\xe9"))
    wait_until(lambda: known() == [4, 4])
    fleet.stop("donor-3")
    fleet.cli("forget", f"{fleet.ip}:7403")
    wait_until(lambda: known() == [3, 3], timeout=5, what="the hosts to forget it")


STEP = "import os; blocks = [os.urandom(1 << 20) for _ in range(32)]; [block.count(0) for block in blocks]"


def pages_read(target):
    counted = re.search(r'read_pages_total{host="host0",partition="job"} (\S+)', get(f"http://{target}/metrics"))
    return float(counted[1]) if counted else 0


@pytest.mark.parametrize("whole_run", [False, True], ids=["a step of a script", "a whole run"])
def test_counters_include_what_lived_between_two_scrapes(cluster, whole_run):
    target = start_exporter(cluster)
    if not whole_run:
        script = cluster.start(["sh", "-c", 'read go; "$@"; echo done; read end', "sh", sys.executable, "-c", STEP],
                               name="job", limit="8M", attach="at-once")
        wait_until(cluster.partitions)
    before = pages_read(target)
    if whole_run:
        cluster.run([sys.executable, "-c", STEP], name="job", limit="8M")
    else:
        print(file=script.stdin, flush=True)
        assert script.stdout.readline() == "done\n"
    wait_until(lambda: len(cluster.partitions()) == int(not whole_run))
    counted = pages_read(target) - before
    served = sum(donor["counters"]["pages_read"] for donor in cluster.status()["donors"])
    assert 24 * MiB // 4096 <= counted <= served, f"{counted} of {served} pages were counted"


def test_counters_neither_fall_nor_jump_when_the_host_daemon_restarts(cluster):
    target = start_exporter(cluster)
    cluster.run([sys.executable, "-c", STEP], name="job", limit="8M")
    Holder(cluster, mib=1, name="job")
    before = pages_read(target)
    cluster.restart("host0")
    for _ in range(2):
        assert 0 < before <= pages_read(target) < 1.5 * before


def test_idle_connections_keep_no_scrape_out(cluster):
    target = start_exporter(cluster)
    with contextlib.ExitStack() as idle:
        for _ in range(500):
            idle.enter_context(socket.create_connection(tuple(target.split(":"))))
        assert "farfence_host_up" in get(f"http://{target}/metrics")
