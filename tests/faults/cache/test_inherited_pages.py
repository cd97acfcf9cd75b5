"""A child of fork copies its parent's pages only as far as its run can afford, and loses none of them."""

from local_cluster import MiB, wait_until
from record import resident_bytes
from runs import restart_host
from tenants import Tenant, anonymous_mib, make_cgroup, samples

__all__ = ["make_cgroup"]


def test_a_restart_takes_none_of_its_dirty_pages_for_clean(make_rig):
    """They are write-protected, as clean ones are, and the donors have never had them."""
    rig = make_rig(cache="256M")
    job = Tenant(rig, "job", "fill 32")
    job.pid = job.do("delegate")
    restart_host(rig)
    rig.cli("set", "job", "--limit", "4M")
    wait_until(lambda: job.mib() < 4)
    job.do("check")


def test_nor_does_it_in_a_grandchild_that_is_too_small_to_be_protected_itself(make_rig):
    rig = make_rig(cache="256M")
    job = Tenant(rig, "job", "fill 32", "delegate", "shrink 2")
    job.pid = job.do("delegate")
    restart_host(rig)
    rig.cli("set", "job", "--limit", "1M")
    wait_until(lambda: job.mib() < 1)
    job.do("check")


def start_child_that_copies_unseen(rig):
    """Its few writes let it write most pages unseen."""
    job = Tenant(rig, "job", "fill 32")
    job.pid = job.do("delegate")
    wait_until(lambda: any(each["pid"] == job.pid and each["quota_bytes"] >= 32 * MiB for each in rig.partitions()))
    job.do("scatter 512")
    return job


def fork_and_shrink(rig, job, **patience):
    job.do("fork-sleeper 1")
    assert job.do("reap") == 0
    rig.cli("set", "job", "--limit", "4M")
    try:
        wait_until(lambda: job.mib() < 4, what="the shared pages to leave", **patience)
    finally:
        print(f"{job.mib():.0f} MiB stay")
        job.do("check")


def test_a_child_that_has_forked_still_gives_up_what_it_shares_with_its_parent(make_rig):
    rig = make_rig(cache="256M")
    fork_and_shrink(rig, start_child_that_copies_unseen(rig))


def test_so_does_one_that_forks_after_a_restart(make_rig):
    rig = make_rig(cache="256M")
    job = start_child_that_copies_unseen(rig)
    restart_host(rig)
    fork_and_shrink(rig, job, timeout=10)


def test_its_writes_do_not_wait_for_the_outbox_that_it_has_inherited(make_rig):
    """That holds 2,048 pages, and the writes make a few more copies than the 512 that it may keep."""
    rig = make_rig(link="20Mbit")
    job = Tenant(rig, "job", "fill 48")
    rig.cli("set", "job", "--limit", "8M")
    wait_until(lambda: job.mib() < 40.5)
    child = job.do("delegate")
    job.do("scatter 540")
    [written] = [each["pages_written"] for each in rig.partitions() if each["pid"] == child]
    assert written < 1000, f"the child had to write {written} pages first"


def test_workers_that_begin_to_write_only_later_are_paged_in_their_cgroup(make_cgroup, make_rig):
    """Their forks wait for nothing, and their copies would come to twice the cgroup's limit."""
    cgroup, rig = make_cgroup(128), make_rig(cache="256M", link="1Gbit")
    pool = Tenant(rig, "pool", "fill 48", cgroup=cgroup, limit="56M")
    for _ in range(4):
        pool.do("fork-late-writer 500")
    peak = max(samples(lambda: anonymous_mib(cgroup), 3))
    assert peak <= 56 + 32, f"the run held {peak:.0f} MiB"
    assert pool.do("reap") == 0, "a worker failed"


def test_a_fork_waits_once_the_parent_has_replaced_what_its_children_hold(make_cgroup, make_rig):
    """The overdraft is 8 MiB, and they have under 4 of local memory."""
    cgroup, rig = make_cgroup(1024), make_rig(link="1Gbit")
    job = Tenant(rig, "job", "fill 24", cgroup=cgroup, limit="32M")
    peak = 0
    for _ in range(6):
        job.do("fork-sleeper 60000", "write")
        peak = max(peak, anonymous_mib(cgroup))
    assert peak <= 32 + 8 + 24 + 4, f"the run held {peak:.0f} MiB"


def test_a_busy_child_gives_up_the_pages_that_it_does_not_use(make_rig):
    """It fetches pages as fast as the link takes others away."""
    rig = make_rig(link="1Gbit")
    child = Tenant(rig, "job", "fill 44", reserve="46M").do("fork-updater 8")
    wait_until(lambda: resident_bytes(child) > 32 * MiB)
    wait_until(lambda: resident_bytes(child) < 18 * MiB, 20, what="the child to come down to its quota")


def test_busy_children_do_not_each_keep_a_heap_that_their_parent_has_rewritten(make_cgroup, make_rig):
    """The overdraft is 8 MiB, and each has up to 4 of copies, and 2 of local memory."""
    cgroup, rig = make_cgroup(1024), make_rig(link="1Gbit")
    job = Tenant(rig, "job", "fill 24", cgroup=cgroup, reserve="26M", limit="32M")
    for _ in range(3):
        job.do("fork-updater 4", "write")
    held = anonymous_mib(cgroup)
    assert held <= 32 + 8 + 24 + 3 * 6, f"the run held {held:.0f} MiB"
