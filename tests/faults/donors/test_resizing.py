"""An operator changes what a running donor lends."""

import pytest

from local_cluster import MiB, wait_until
from repair.test_room_for_repair import mount_tmpfs, move_stores  # noqa: F401


def mib_in(path):
    return path.stat().st_blocks * 512 // MiB


def test_a_donor_shrinks_and_grows_under_load(make_rig):
    rig = make_rig(donors=4, donor_mib=128)
    rig.load(roles="rws")
    assert rig.report_of("donor0")["committed_bytes"] > 16 * MiB
    rig.cli("resize", "donor0", "16M")
    assert mib_in(rig.store("donor0")) < 20
    rig.restart("donor0")
    rig.await_health()
    assert rig.report_of("donor0")["capacity_bytes"] == 16 * MiB
    rig.cli("resize", "donor0", "160M")
    assert mib_in(rig.store("donor0")) >= 160
    rig.restart("donor1", empty=True)
    rig.verify()


def test_a_donor_keeps_the_room_for_repair_and_says_when_it_cannot_grow(mount_tmpfs, make_rig):  # noqa: F811
    rig = make_rig(donors=3, donor_mib=96)
    move_stores(rig, [mount_tmpfs(110)])
    rig.clean_recorder(size=48 * MiB)
    for size, cause in ("16M", "cannot shrink donor0"), ("1000T", "its size can be"):
        refusal = rig.cli("resize", "donor0", size, check=False)
        assert refusal.returncode == 1 and cause in refusal.stderr
        assert rig.report_of("donor0")["size_bytes"] == 96 * MiB
    short = rig.cli("resize", "donor0", "128M", check=False)
    assert short.returncode == 1 and "lends 108 MiB for now" in short.stderr
    assert "donor0 lends 108 MiB of its 128 MiB" in rig.cli("doctor", "--socket", rig.socket(), check=False).stdout
    rig.verify()


@pytest.mark.parametrize("largest_mib", [256, 1024])
def test_a_donor_shrinks_though_its_copies_take_others_above_the_mean(make_rig, largest_mib):
    rig = make_rig(donors=5, donor_mib=[256] * 4 + [largest_mib])
    rig.clean_recorder(size=64 * MiB)
    rig.cli("resize", "donor0", "4M", "--no-wait")
    wait_until(lambda: rig.report_of("donor0")["committed_bytes"] <= 4 * MiB)
    rig.verify()
