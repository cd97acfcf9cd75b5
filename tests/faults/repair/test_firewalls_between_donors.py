"""A donor's firewall lets hosts in, but other donors only to its `listen` port."""

import pytest

from actors import Actor
from donors.test_ailing import rules
from fleets import assert_repaired, holds_within, loads, lose


@pytest.mark.known_bug("ok-to-stop-misses-a-firewall", shows="nothing moves, and .* have one copy")
def test_a_donor_may_stop_only_if_its_partners_pages_can_be_pulled(make_rig):
    rig = make_rig(donors=4, donor_mib=128)
    Actor(rig, "job", "fill 16", "read", limit="4M")
    held = loads(rig)
    walled = max(held, key=held.get)
    partner = next(donor for donor in rig.donors
                   if donor != walled and rig.cli("at-risk", f"{walled},{donor}", check=False).returncode != 0)
    with rules("input", f"ip saddr 127.0.1.0/24 ip daddr {rig.ip(walled)} udp dport != 7400 ct state new drop"):
        rig.restart(*rig.donors)  # So that none has used a path before the firewall.
        rig.await_health()
        if holds_within(5, lambda: rig.cli("ok-to-stop", partner, check=False).returncode == 0):
            lose(rig, partner)
            rig.start_node(partner, empty=True)
            assert_repaired(rig, standstill=10)
