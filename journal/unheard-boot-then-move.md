# Donors refuse a host that rebooted and moved before they heard it (open)

**Found by:** the test of [missed moves](donor-that-missed-a-move-refuses-host.md), which a model wrote. It failed in one full run of two.

**How it shows.** A daemon lived for 28 ms after a reboot, and no donor answered it. It was restarted at a new address. Two running donors refused the host, and an allocation was refused.

**Cause,** inferred from the log. Those donors had heard an earlier boot at an earlier address, and never the boot that moved.

**No fix has been built.**

**Test,** which fails when the timing is so: `test_a_donor_misses_a_hosts_moves_and_reboots[move reboot reboot move reboot]`. Its form `[reboot move]` has the same steps, and the same mark.
