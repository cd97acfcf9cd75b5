"""A restart is no repair. Copies count again by their labels, and their pages are checked afterwards."""

import signal
import time

import pytest

import store
from local_cluster import MiB, wait_until
from record import PATIENCE
from runs import ask
from stores.test_misplaced_pages import RIGHT, writer

pytestmark = pytest.mark.usefixtures("owned_memory")


def stop_donor0(rig):
    rig.kill("donor0", signal_number=signal.SIGTERM)
    rig.wait_for(lambda status: status["single_copy_bytes"])


def test_an_old_store_counts_for_nothing_that_it_lacks(make_rig):
    rig = make_rig(donors=2, donor_mib=128)
    program = writer(rig, 0, "1 1", "check")
    old = rig.copy_store("donor0")
    assert ask(program, "2 300") == ask(program, "check") == RIGHT
    stop_donor0(rig)
    old.replace(rig.store("donor0"))
    rig.revive("donor0")
    rig.wait_for(lambda status: status["single_copy_bytes"] == 0)
    rig.kill("donor1")
    assert ask(program, "check") == RIGHT


def test_no_donor_may_stop_until_a_restarted_one_has_checked_its_pages(make_rig):
    rig = make_rig(donor_mib=128)
    program = writer(rig, 0, "1 1", "check")
    for donor in rig.donors:
        rig.kill(donor, signal_number=signal.SIGTERM)
        torn = store.overwrite(rig.store(donor), [page for _, page in store.slots(rig.store(donor), 1)[500::1024]])
        rig.revive(donor)
        wait_until(lambda: rig.cli("ok-to-stop", donor, check=False).returncode == 0)
        assert store.is_mended(rig.store(donor), torn)
    assert ask(program, "check") == RIGHT


def test_a_stopped_donor_is_waited_for_but_not_by_writes_and_not_for_ever(make_rig):
    rig = make_rig(donors=2, donor_mib=256)
    idle, busy = writer(rig, 0, "1 1"), writer(rig, 0)
    stopped = time.monotonic()
    stop_donor0(rig)
    rig.add_donor(mib=256)
    assert ask(busy, "1 1") == RIGHT
    assert rig.status()["single_copy_bytes"] >= 24 * MiB, "the writes waited for the repair"
    while (status := rig.status())["single_copy_bytes"] != 0:
        assert time.monotonic() < stopped + 15 + PATIENCE
        pulled = rig.entry(status, "donor2").get("counters", {}).get("pages_pulled")
        assert not pulled or time.monotonic() > stopped + 15, "the host or the donors did not wait"
        time.sleep(0.2)
    assert time.monotonic() > stopped + 15
    rig.kill("donor1")
    assert ask(idle, "check") == ask(busy, "check") == RIGHT
