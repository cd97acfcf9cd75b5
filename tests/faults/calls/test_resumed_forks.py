"""A fork that a new host daemon has resumed."""

import time

import pytest

from actors import Actor
from calls.test_stalls_in_long_calls import await_child
from fleets import lose
from runs import start_host


def test_its_child_does_without_third_copies(make_rig):
    rig = make_rig(donor_mib=256)
    service = Actor(rig, "service", "fill 64", copies=3, reserve_room="160M", limit="16M")
    lose(rig, "donor0")
    rig.outlast_grace()
    for _ in range(30):
        service.tell("child; sleep 100000; exit")
        await_child(service)
        rig.kill("host0")
        rig.pause("donor1")
        assert start_host(rig) is None
        time.sleep(0.4)  # Longer than a resumed fork waits for two copies.
        rig.resume("donor1")
        assert service.answer() == "ENOMEM" or service.do("reap") == 0, "fork returned a child that was killed"
        if "resuming a fork" in rig.logs()["host0"]:
            return
    pytest.fail("no kill met a fork")
