"""A stop signal takes effect, though the evictor stops before a thread that needs it."""

import os
import signal

from actors import Actor
from fleets import holds_within
from local_cluster import wait_until


def test_a_program_stops_if_the_rest_of_its_read_fits_its_headroom(make_rig):
    """The link needs seconds for it."""
    rig = make_rig(link="100Mbit", cache="256M")
    job = Actor(rig, "job", "thread; load 24", limit="4M")
    wait_until(lambda: job.mib() > 1, what="the read to begin")
    os.kill(job.pid, signal.SIGSTOP)
    assert holds_within(30, lambda: os.waitid(os.P_PID, job.pid, os.WSTOPPED | os.WNOHANG)), "it does not stop"
    os.kill(job.pid, signal.SIGCONT)
    wait_until(lambda: job.mib() < 16, what="it to give the overdraft back")
