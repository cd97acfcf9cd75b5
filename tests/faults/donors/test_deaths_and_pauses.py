"""Donors that die, pause and flap while programs read and write."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from local_cluster import MiB, wait_until

pytestmark = pytest.mark.usefixtures("owned_memory")


def test_donors_die_one_after_another(rig):
    rig.load(roles="rwsa")
    for donor in "donor0", "donor1":
        assert rig.report_of(donor)["counters"]["pages_written"] > 0
        rig.kill(donor)
        rig.await_progress()
        rig.await_two_copies()
    rig.verify()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_two_copies_in_status_means_that_a_second_donor_may_die(rig, fault):
    """The program is at rest, so only heartbeats can find the fault, and only repair can make the copies."""
    rig.recorder(size=64 * MiB)
    first, second = sorted(rig.status_of_all_donors()["donors"], key=lambda donor: -donor["committed_bytes"])[:2]
    rig.cut(rig.donors, rig.donors)  # Or a slow status could come after the repair.
    getattr(rig, fault)(first["name"])
    assert rig.status()["single_copy_bytes"] > 0
    rig.heal()
    rig.await_two_copies()
    rig.kill(second["name"])
    rig.verify()


def starve_host_during(rig, task):
    """The paused host runs too seldom to send the heartbeats that would prove a donor's silence."""
    with ThreadPoolExecutor() as pool:
        outcome = pool.submit(task)
        while not wait([outcome], timeout=0.9).done:
            rig.resume("host0")
            time.sleep(0.003)
            rig.pause("host0")
    rig.resume("host0")
    return outcome.result()


def test_a_starved_host_does_not_vouch_for_a_paused_donor(rig):
    rig.recorder(size=64 * MiB)
    fullest = max(rig.status_of_all_donors()["donors"], key=lambda donor: donor["committed_bytes"])
    rig.pause("host0")
    rig.pause(fullest["name"])
    answer = starve_host_during(rig, rig.status)
    assert answer["single_copy_bytes"] > 0 or answer["hosts"][0]["repaired_bytes_total"] >= fullest["committed_bytes"]


def test_a_starved_host_does_not_let_the_last_copies_be_forgotten(make_rig):
    """Every extent has a copy on the first donor, whose store outlasts it, and repair has nowhere to go."""
    rig = make_rig(donors=3, domains=list("abb"))
    rig.clean_recorder()
    partner = max(rig.status_of_all_donors()["donors"][1:], key=lambda donor: donor["committed_bytes"])["name"]
    rig.kill("donor0")
    rig.await_problem("SINGLE_COPY")
    rig.pause("host0")
    rig.kill(partner)
    answer = starve_host_during(rig, lambda: rig.cli("forget", "donor0", check=False))
    rig.start_node(partner, empty=True)
    rig.start_node("donor0")
    rig.verify()
    assert answer.returncode != 0 and "--force" in answer.stderr


def test_a_donor_dies_under_programs_that_fork(rig):
    rig.load(roles="rwf")
    rig.await_progress()
    rig.kill("donor0")
    rig.await_progress()
    assert rig.verify()["forks"] > 0


@pytest.mark.parametrize("past_grace", [False, True])
def test_a_paused_donor_returns_with_old_pages_and_its_partner_dies(make_rig, past_grace):
    rig = make_rig(donors=3)
    rig.load()
    rig.pause("donor0")
    rig.await_progress()
    if past_grace:
        rig.outlast_grace()
    rig.resume("donor0")
    rig.await_health()
    rig.kill("donor1")
    rig.await_progress()
    rig.verify()


@pytest.mark.parametrize("fault", ["pause", "kill"])
@pytest.mark.timed
def test_a_flapping_donor_starts_no_repair_of_pages_at_rest(rig, fault):
    def is_balanced(status):
        loads = [donor.get("committed_bytes", 0) for donor in status["donors"]]
        total = 2 * status["hosts"][0].get("committed_bytes", 0)
        return sum(loads) == total and all(abs(load - total / len(loads)) <= 8 * MiB for load in loads)

    rig.clean_recorder(roles="rr", size=64 * MiB).do("work")
    rig.wait_for(is_balanced)  # A donor that was slow to grant is filled by moves, which pull pages too.
    moved = sum(donor["counters"]["pages_pulled"] for donor in rig.status_of_all_donors()["donors"]
                if fault == "pause" or donor["name"] != "donor0")
    for _ in range(8):
        getattr(rig, fault)("donor0")
        time.sleep(0.4)
        if fault == "pause":
            rig.resume("donor0")
        else:
            rig.start_node("donor0", own_session=True)
        rig.await_health()
    assert rig.counter("pages_pulled") <= moved
    rig.verify()


def test_a_flapping_donor_under_writes_leaves_no_extra_copies(rig):
    rig.load()
    for _ in range(12):
        rig.pause("donor0")
        time.sleep(0.2)
        rig.resume("donor0")
        time.sleep(0.1)
    rig.wait_for(lambda status: status["committed_bytes"] == 2 * status["hosts"][0]["committed_bytes"])
    rig.verify()


def test_one_donor_pauses_and_its_partner_dies_in_mid_copy(make_rig):
    """Every page then lies on the paused donor, if it is old, or on the new copies, if it was written since."""
    rig = make_rig(donors=2, link="200Mbit")
    recorder = rig.recorder(roles="rw", size=48 * MiB).do("work")
    rig.ration(rig.donors, ["donor2", "donor3"], mib=16)  # However late the faults come.
    rig.add_donor()
    rig.add_donor()
    rig.await_health()
    rig.pause("donor0")
    wait_until(lambda: "donor0 is down" in rig.logs()["host0"])
    time.sleep(0.3)  # The link needs two seconds for the whole.
    rig.kill("donor1")
    rig.heal()
    status = rig.status()
    assert status["single_copy_bytes"] > 0, "the copying was over before the second fault"
    rig.outlast_grace()
    assert rig.status()["lost_bytes"] == 0
    rig.resume("donor0")
    recorder.await_progress()
    rig.verify()


@pytest.mark.parametrize("lack", ["no third donor", "no room"])
def test_without_a_second_copy_writes_wait_and_reads_go_on(make_rig, lack):
    rig = make_rig(donors=2)
    recorder = rig.recorder(roles="rws").do("work")
    if lack == "no room":
        rig.add_donor(mib=4)
        rig.await_health()
    rig.kill("donor0")
    reason = rig.await_problem("HOST_BLOCKED")["hosts"][0]["blocked_reason"]
    assert ("has room" if lack == "no room" else "can be reached") in reason

    def scanner_waits():
        before = recorder.progress("s")
        recorder.await_progress(2000, roles="r")
        return recorder.progress("s") == before

    wait_until(scanner_waits, what="writes to wait")
    assert recorder.resident_bytes() < 8 * MiB
    rig.add_donor()
    recorder.await_progress()
    rig.await_two_copies()
    rig.kill("donor1")
    rig.add_donor()
    rig.verify()


def test_writes_that_wait_never_take_the_frames_left_for_reads(make_rig):
    """The reader brings in the pages that the others wait to write, and in time those of the outbox."""
    rig = make_rig(donors=2)
    recorder = rig.recorder(roles="rws", size=4 * MiB, limit=MiB).do("work")
    rig.kill("donor0")
    rig.await_problem("HOST_BLOCKED")
    recorder.await_progress(5000, roles="r")
    before = recorder.progress("ws").tolist()
    recorder.await_progress(10000, roles="r")
    assert recorder.progress("ws").tolist() == before
    rig.add_donor()
    rig.verify()


def test_no_frame_is_reused_on_the_word_of_one_donor(make_rig):
    """The one donor that takes writes is then destroyed, so whatever it alone held would be lost."""
    rig = make_rig(donors=2)
    recorder = rig.recorder().do("work")
    recorder.await_progress()
    rig.kill("donor0")  # If it were paused, it would find the writes in its socket afterwards.
    rig.await_problem("HOST_BLOCKED")
    recorder.await_progress(roles="r")
    rig.restart("donor1", empty=True)
    rig.start_node("donor0")
    recorder.await_progress()
    rig.verify()


def test_a_drain_says_so_if_no_seed_answers(rig):
    for donor in rig.donors:
        rig.pause(donor)
    assert "no seed answers" in rig.cli("drain", "donor0", check=False).stderr


def test_a_donor_dies_during_the_drain_of_another(make_rig):
    rig = make_rig(donors=4, link="500Mbit")
    rig.load()
    rig.cli("drain", "donor0", "--no-wait")
    rig.kill("donor1")
    rig.cli("drain", "donor0")
    rig.await_two_copies()
    rig.kill("donor0")
    rig.await_progress()
    rig.verify()


@pytest.mark.parametrize("victim", ["donor0", "donor2"], ids=["source", "destination"])
def test_a_donor_is_destroyed_while_copies_move_to_new_ones(make_rig, victim):
    rig = make_rig(donors=2, link="1Gbit")
    rig.load(roles="rws", size=48 * MiB)
    rig.add_donor()
    rig.add_donor()
    wait_until(lambda: rig.store("donor2").exists() and rig.store("donor2").stat().st_blocks * 512 > 4 * MiB)
    rig.restart("host0")
    rig.restart(victim, empty=True)
    rig.await_progress()
    rig.wait_for(lambda status: all(donor["committed_bytes"] for donor in status["donors"]))
    rig.verify()
