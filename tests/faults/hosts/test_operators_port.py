"""Operators can reach a host, whatever its users do."""

import sys

import pytest

from fleets import holds_within
from hosts.test_hindered_starts import BINDER
from runs import next_line, start_host
from users import NOBODY


@pytest.mark.known_bug("user-keeps-the-hosts-port", shows="the host shows as down")
def test_a_user_cannot_hide_a_host_by_taking_its_port(rig):
    rig.kill("host0")
    user = rig.spawn([sys.executable, "-c", BINDER, rig.ip("host0"), 7400], **NOBODY)
    assert next_line(user) == "bound"
    assert start_host(rig) is None
    assert holds_within(5, lambda: rig.node("host0").get("state") == "up"), "the host shows as down"
