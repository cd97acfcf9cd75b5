# `forget --force` freed the pages of a running host that had just changed its address

**Found by** a model that tested the commands beside moving hosts. 0.6.0 has it too.

**How it showed.** A host daemon was killed, and started at once with its state at a new address. Donors refuse such a daemon for 10 s, and status calls the host down. `forget --force`, given meanwhile, exited with 0 in 4 of 6 runs. About 7,500 of the program's 8,192 pages then raised `SIGBUS`.

**Cause.** A refused heartbeat was no sign of life. The host became silent enough to forget at the very moment at which its new daemon could be let in.

**Fix.** `Donor::forget_host` also refuses for 10 s after a daemon of that host has called from another home. The freeing of ended boots goes through the same function. `is_silent` could not take the rule, since it also decides when the new daemon is let in.

**Test.** `BootsTest.AHostWhoseMovedDaemonWaitsToBeLetInIsNotForgotten` in `src/donor/donor_test.cpp`.
