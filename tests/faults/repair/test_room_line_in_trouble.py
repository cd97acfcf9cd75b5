"""Jobs that wait for room, or reserve it, beside services and beside donors that are late."""

import select
import signal
import time

import pytest

from actors import Service
from fleets import await_memory, holds_within
from local_cluster import MiB, wait_until
from repair.test_room_line import ROOM, await_line, line_of, queue, small_fleet
from runs import SHELL, next_line, shell
from tenants import samples


@pytest.mark.known_bug("jobs-reserve-the-services-room", shows="the service got ENOMEM")
def test_jobs_that_reserve_room_leave_some_for_services(make_rig):
    rig = make_rig(donor_mib=256)
    await_memory(rig)
    service = Service(rig, "service", "take 4", attach="at-once")
    for mib in 64, 16, 4:
        while next_line(rig.start(SHELL, reserve_room=mib * MiB, **{"class": "batch"})) == "ready":
            pass
    answer = service.ask("take 12")
    assert answer == 0, f"the service got {answer}"


@pytest.mark.known_bug("job-does-not-wait-for-late-donors", shows="it did not wait: .*no wait would help")
def test_a_job_waits_for_seeds_that_have_yet_to_start(make_rig):
    rig = make_rig(donor_mib=128)
    seeds = [rig.address(f"donor{index}") for index in range(5)]
    rig.kill("host0", signal_number=signal.SIGTERM)
    rig.configure("host0", seeds=seeds[3:])
    rig.start_node("host0")
    rig.report_of("host0")
    rig.outlast_grace()
    with open(errors := rig.dir / "errors", "w") as file:
        job = rig.spawn([*rig.prefix(name="job", reserve_room="176M", wait_for_room="10min"), *SHELL], stderr=file)
    wait_until(lambda: job.poll() is not None or line_of(rig.status()))
    holds_within(2, lambda: job.poll() is not None)
    assert job.poll() is None, f"it did not wait: {errors.read_text()}"
    rig.add_donor(128)
    rig.add_donor(128)
    assert next_line(job) == "ready"


@pytest.mark.known_bug("small-job-passes-a-large-one", shows="the small job went first", depends_on_timing=True)
def test_the_line_keeps_its_order_while_a_donor_is_silent(make_rig):
    rig = make_rig(donors=5, donor_mib=128)
    await_memory(rig)
    shell(rig, "running", reserve_room="100M")
    next_try = time.monotonic() + 5  # The first in line tries every 5 s.
    queue(rig, "large", 176)
    small = queue(rig, "small", 16)
    time.sleep(max(0, next_try - 0.5 - time.monotonic()))
    rig.pause("donor0")
    time.sleep(4)
    rig.resume("donor0")
    if select.select([small.stdout], [], [], 3)[0]:
        assert next_line(small) != "ready", "the small job went first"
    await_line(rig, "large", "small")


@pytest.mark.known_bug("waiting-job-holds-the-cache", shows="the service has only")
def test_a_job_that_waits_for_room_takes_no_cache(make_rig):
    rig = small_fleet(make_rig)
    shell(rig, "holder", host=1, reserve_room=ROOM * MiB)
    rig.start(SHELL, name="job", reserve="52M", reserve_room=ROOM * MiB, wait_for_room="10min")
    await_line(rig, "job")
    service = Service(rig, "service", "fill 20", "thread; repeat; read-any; sleep 500")
    for _ in range(11):  # The job tries every 5 s.
        least = min(samples(service.mib, 1))
        assert least > 18, f"the service has only {least:.0f} MiB of 20"
