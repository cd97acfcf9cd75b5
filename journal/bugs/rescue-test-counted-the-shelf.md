# A rescue's test waited for pages of an ended boot

**Found by:** A model, running the fault tests on a crowded machine.

**How it showed.** `test_a_donor_that_missed_the_hosts_reboot_takes_rescues` failed in 4 runs of 24, waiting for two copies of every extent.

**Cause.** We first suspected that the donors did not know each other. The stores showed that every page of the living program had two copies. The single ones were the earlier program's:
its host had rebooted before freeing them, so a donor kept them on its shelf, and the test read every record.

**Fix.** The test leaves out the tickets that the stores had before the living program began. Its faults, sizes and waits are as they were.
