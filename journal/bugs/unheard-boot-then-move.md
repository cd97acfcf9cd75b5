# Donors refused a host that rebooted and moved before they heard it

**Found by:** the test of [missed moves](donor-that-missed-a-move-refuses-host.md), which a model wrote. It failed in one full run of two.

**How it showed.** A daemon lived for 28 ms after a reboot, and no donor answered it. It was restarted at a new address. Two running donors refused the host, and an allocation was refused.

**Cause.** A donor refused any boot from another home for 10 s after it had heard the last, before it asked whether the newcomer had succeeded that one. A move and then a reboot did the same.

**Fix.** A boot that knows how far the last one got is let in as if it had the same home. That is no weaker: it could have ended that boot before it moved.

**Test.** `test_running_donors_miss_a_hosts_move_or_reboot` in `tests/faults/hosts/test_identity.py` cuts the host off for the step in between. A unit test had asked for the refusal, and now asks for the opposite.

**Since 0.6.0** [each boot is an owner of its own](../host-identity.md), so this rule is gone, and the tests ask only that the host is served and no page freed.
