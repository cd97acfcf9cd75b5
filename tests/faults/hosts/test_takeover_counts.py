"""A new daemon grants no room before it has counted what every process holds."""

import signal

from actors import Actor, Service
from hosts.test_successors import replace
from local_cluster import wait_until

GIB = 1024
TAKEOVERS = 6


def assert_always_refused(rig, worker):
    """It keeps asking, so some call waits through each takeover."""
    for _ in range(TAKEOVERS):
        replace(rig, signal.SIGUSR2)
        refusals = worker.do("failures")
        wait_until(lambda: worker.do("failures") > refusals, what="another refusal")
        assert worker.do("rounds") == 0, "it was granted room that it may not have"


def test_a_service_does_not_pass_its_users_limit_beside_a_job_that_is_restored_later(make_rig):
    rig = make_rig(donor_mib=64 * GIB, unbacked=True, user_commit_limit="41G")
    Actor(rig, "holder", f"take {40 * GIB}", nobody=True)
    worker = Service(rig, "worker", "fill 8", f"thread; repeat; sleep 1000; take {2 * GIB}", nobody=True)
    assert_always_refused(rig, worker)


def test_a_worker_does_not_pass_its_runs_limit(make_rig):
    rig = make_rig(donor_mib=256 * GIB, unbacked=True)
    worker = Actor(rig, "pair", "fill 8", f"child; take {100 * GIB}", commit_limit="101G")
    rig.wait_for(lambda status: (status["committed_bytes"] or 0) >= 100 << 30)
    worker.do(f"thread; repeat; sleep 1000; take {30 * GIB}")
    assert_always_refused(rig, worker)
