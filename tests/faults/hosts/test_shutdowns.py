"""A host that is shut down in order leaves no page behind."""

import os
import signal
import time

from local_cluster import wait_until


def test_it_waits_for_a_donor_that_is_restarting(make_rig):
    rig = make_rig()
    recorder = rig.recorder()
    rig.kill("donor0", signal_number=signal.SIGTERM)
    os.kill(rig.supervisor("host0"), signal.SIGUSR1)
    recorder.kill()
    wait_until(lambda: not list(rig.memory.glob("host0.state/partition-*")))
    time.sleep(1)  # A daemon that does not wait is gone in 0.15 s.
    rig.revive("donor0")
    assert rig.await_exit("host0") == 0
    assert rig.status_of_all_donors()["committed_bytes"] == 0
