# A host that shut down during a donor's restart left its pages there

**Found by** a model that tested 0.6.0. The donor was away for a second. The host's daemon exited after 0.15 s, donors then copied its dead pages, and `ok-to-stop` refused until they were freed by hand.

**Cause.** The daemon waited for its frees only at donors that were up.

**Fix.** It also waits, within the same 10 s, for a donor that has said that it will be back.

That alone failed the test once in 160 runs. By reading, the donor's last count was older than the program's copies, so the host now adds those that it has placed since.

**Tests.** `tests/faults/hosts/test_shutdowns.py`, which fails on 0.6.0, and `FleetTest.AShutdownWaitsForACopyThatIsNewerThanItsDonorsCount`.
