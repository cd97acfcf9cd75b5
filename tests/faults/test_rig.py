"""The rig leaves nothing behind, and takes no figure from a node that has not answered."""

import threading

import pytest

from actors import Actor
from local_cluster import process_state
from rig import Rig


def test_a_sampler_that_fails_leaves_no_daemon_behind(own_network):
    with pytest.raises(AssertionError, match="status"), Rig(donors=2) as rig:
        supervisors = [rig.supervisor(name) for name in rig.alive()]
        (rig.dir / "key").unlink()
    assert not any(map(process_state, supervisors)) and not rig.memory.exists()


def test_a_silent_host_does_not_pass_for_one_without_programs(rig):
    Actor(rig, "job", "fill 1", attach="at-once")
    rig.pause("host0")
    assert rig.node("host0")["partitions"] == []
    waking = threading.Timer(3, rig.resume, ["host0"])
    waking.start()
    assert rig.partitions("job")
    waking.join()
