"""A node whose key file does not open hides nothing of itself, or of the others. A FIFO stands in for that file."""

import os
import signal
import urllib.request

import pytest

from local_cluster import FARFENCE, wait_until
from record import PATIENCE


@pytest.fixture
def rig(make_rig):
    rig = make_rig(donors=3)
    key = rig.dir / "own.key"
    os.link(rig.dir / "key", key)
    rig.configure("donor0", key_file=key)
    rig.kill("donor0")
    rig.revive("donor0")
    os.mkfifo(rig.dir / "fifo")
    os.rename(rig.dir / "fifo", key)
    return rig


def await_report_of_it(rig):
    rig.wait_for(lambda status: "own.key does not end" in rig.entry(status, "donor0").get("cluster_keys_error", ""))


def test_the_metrics_come_beside_a_stuck_key_file(rig):
    url = rig.spawn([FARFENCE, "metrics", *rig._fleet_flags()]).stdout.readline().split()[-1]

    def reports_it():
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=PATIENCE) as page:
            text = page.read().decode()
        return 'farfence_donor_up{donor="donor0"} 1' in text and 'code="KEYS_DIFFER"' in text

    wait_until(reports_it, PATIENCE)
    await_report_of_it(rig)


def test_such_a_donor_stops_in_order(rig):
    await_report_of_it(rig)
    os.kill(rig.pid("donor0"), signal.SIGTERM)
    wait_until(lambda: rig.daemon("donor0").poll() is not None, 5, what="it to stop")
    assert rig.await_exit("donor0") == 0
    assert rig.store("donor0").stat().st_nlink == 1, "it left out its last steps"
