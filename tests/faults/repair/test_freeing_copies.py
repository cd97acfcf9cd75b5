"""A living process's copy is freed only on fresh word of two others, and no useless copy keeps out a new one."""

import pytest

import store
from local_cluster import MiB, wait_until
from record import PATIENCE
from calls.test_forks import start_parent


def whole_extents(rig, donor, original):
    wanted = store.extents(rig.store(original))
    return [ticket for ticket, versions in store.extents(rig.store(donor)).items() if versions == wanted.get(ticket)]


def test_a_host_wakes_to_old_news_of_a_drain(make_rig):
    rig = make_rig(donors=2, link="100Mbit")
    rig.clean_recorder(size=12 * MiB)
    rig.add_donor()
    rig.await_health()
    rig.ration(["donor0", "donor1"], ["donor2"], 3)  # So that no move ends before the pause.
    rig.cli("drain", "donor0", "--no-wait")
    wait_until(lambda: store.extents(rig.store("donor2")), PATIENCE, what="a move to begin")
    rig.pause("host0")
    rig.heal()
    wait_until(lambda: whole_extents(rig, "donor2", "donor0"), PATIENCE, what="a move to end")
    rig.outlast_grace()
    rig.kill("donor1", "donor2")
    rig.resume("host0")
    rig.await_problem("SINGLE_COPY")
    rig.start_node("donor1", empty=True)
    rig.start_node("donor2", empty=True)
    rig.verify()


@pytest.mark.parametrize("absence", ["killed", "paused"])
def test_copies_that_were_replaced_are_the_last_when_the_host_returns(make_rig, absence):
    rig = make_rig(donors=2)
    rig.clean_recorder()
    rig.add_donor()
    rig.kill("donor0")
    rig.await_problem("SINGLE_COPY")
    rig.await_two_copies()
    rig.kill("host0") if absence == "killed" else rig.pause("host0")
    rig.revive("donor0")
    rig.restart("donor1", "donor2", empty=True)
    rig.start_node("host0") if absence == "killed" else rig.resume("host0")
    rig.verify()
    rig.wait_for(lambda status: not any(donor.get("committed_bytes") for donor in status["donors"]))


def test_a_rack_goes_down_one_donor_after_another(make_rig):
    """Each new copy is placed in the same rack, and dies before it is filled."""
    rig = make_rig(donors=2, domains=["sound", "failing"])
    recorder = rig.recorder().do("work")
    extents = len(store.extents(rig.store("donor0")))
    for _ in range(2):
        dying, heir = rig.donors[-1], rig.add_donor(domain="failing")
        rig.wait_for(lambda status: heir in [donor["name"] for donor in rig.entry(status, "host0").get("donors", [])])
        rig.cut([heir], rig.donors[:-1])
        rig.kill(dying)
        wait_until(lambda: len(store.extents(rig.store(heir))) >= extents - 1, PATIENCE, what="writes to go around it")
    rig.kill(rig.donors[-1])
    rig.add_donor(domain="other")
    recorder.await_progress()
    rig.verify()


def test_repair_tries_one_donor_after_another_until_one_reaches_the_source(make_rig):
    rig = make_rig(donors=2)
    rig.clean_recorder()
    extents = len(store.extents(rig.store("donor1")))
    stranded = [rig.add_donor() for _ in range(4)]
    rig.await_health()
    rig.cut(stranded, rig.donors)
    rig.kill("donor0")
    wait_until(lambda: sum(store.holdings(rig.store(donor))["copies"].total() for donor in stranded) >= 2 * extents,
               PATIENCE, what="two detours for each extent")
    rig.add_donor()
    rig.verify()


def test_a_fork_is_refused_if_no_donor_can_reach_the_last_copy(make_rig):
    rig = make_rig(donors=3, donor_mib=4096, unbacked=True)  # Room must be no reason.
    parent = start_parent(rig, 256)  # Too much for its cache. With no page to copy, the fork would succeed.
    rig.cut(["donor1"], ["donor2"])
    rig.kill("donor0")
    rig.await_problem("SINGLE_COPY")
    print(file=parent.stdin, flush=True)
    assert parent.communicate(timeout=PATIENCE)[0] == "Cannot allocate memory\n"
    assert rig.report_of("host0")["refusals"]["replicas"] == 1
