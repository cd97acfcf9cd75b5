"""A security module keeps the daemon from one process. Landlock does so for those outside the daemon's domain."""

import ctypes
import os
import struct
from concurrent.futures import ThreadPoolExecutor

from local_cluster import wait_until
from record import PATIENCE
from runs import ask, restart_host, start_host
from stores.test_misplaced_pages import RIGHT, writer

CREATE_RULESET, RESTRICT_SELF = 444, 446
MAKE_BLOCK_DEVICE = 1 << 11


def enter_a_domain():
    """For this thread, and whatever it starts."""
    call = ctypes.CDLL(None).syscall
    rules = call(CREATE_RULESET, struct.pack("Q", MAKE_BLOCK_DEVICE), 8, 0)
    assert call(RESTRICT_SELF, rules, 0) == 0, "needs Landlock"
    os.close(rules)


def test_it_waits_alone_and_keeps_its_pages(make_rig):
    rig = make_rig(donors=2, donor_mib=256)
    outsider = writer(rig, 0, "1 1")
    with ThreadPoolExecutor(1, initializer=enter_a_domain) as domain:
        insider = domain.submit(writer, rig, 0, "1 1").result()
        rig.kill("host0")
        assert domain.submit(start_host, rig).result() is None
        assert ask(insider, "2 3") == RIGHT
        wait_until(lambda: f"process {outsider.pid} waits" in rig.cli("status", check=False).stdout, PATIENCE)
        rig.reap(insider)
        rig.await_health()
        rig.outlast_grace()  # After which donors free the copies that no process has.
        assert [each["pid"] for each in rig.partitions()] == [outsider.pid]
        assert rig.cli("ok-to-stop", "donor0", "donor1", check=False).returncode != 0
        restart_host(rig)
    assert ask(outsider, "check") == RIGHT
