"""A job can wait for room on donors, in order and for a stated time."""

import signal

from local_cluster import MiB
from runs import SHELL, next_line, shell

ROOM = 96  # In MiB. One such fits, and two do not.


def small_fleet(make_rig):
    return make_rig(donors=3, hosts=2, donor_mib=128)


def line_of(status):
    return [waiter["name"] for waiter in status["hosts"][0].get("room_line", [])]


def await_line(rig, *names):
    rig.wait_for(lambda status: line_of(status) == list(names))


def queue(rig, name, mib=ROOM):
    job = rig.start(SHELL, name=name, reserve_room=mib * MiB, wait_for_room="10min")
    rig.wait_for(lambda status: name in line_of(status))
    return job


def end(job):
    job.stdin.close()
    assert job.wait() == 0


def test_jobs_start_in_order_as_room_appears_though_both_daemons_are_killed(make_rig):
    rig = small_fleet(make_rig)
    elsewhere = shell(rig, "elsewhere", host=1, reserve_room=ROOM * MiB)
    first, gone, second = (queue(rig, name) for name in ("first", "gone", "second"))
    assert "WAITING FOR ROOM" in rig.cli("status").stdout
    assert 'farfence_host_runs_waiting_for_room{host="host0"} 3' in rig.cli("metrics", "--once").stdout
    gone.send_signal(signal.SIGKILL)
    rig.restart("host0", "donor1")
    await_line(rig, "first", "second")
    end(elsewhere)
    assert next_line(first) == "ready"
    await_line(rig, "second")
    end(first)
    assert next_line(second) == "ready"
    assert not any(rig.report_of("host0")["refusals"].values())


def test_a_wait_that_is_in_vain_ends_with_the_cause(make_rig):
    rig = small_fleet(make_rig)
    shell(rig, "holder", reserve_room=ROOM * MiB)
    late = rig.run(["true"], check=False, reserve_room=ROOM * MiB, wait_for_room="1500ms")
    assert late.returncode == 125 and "waited 1.5 s for room in vain" in late.stderr and '"holder"' in late.stderr
    assert rig.report_of("host0")["refusals"]["capacity"] == 1
    huge = rig.run(["true"], check=False, reserve_room="1G", wait_for_room="1h")
    assert huge.returncode == 125 and "no wait would help: cannot reserve room for 1 GiB" in huge.stderr
    sizeless = rig.run(["true"], check=False, wait_for_room="1h")
    assert sizeless.returncode == 2 and "give --reserve-room" in sizeless.stderr
