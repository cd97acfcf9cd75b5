# A full reservation is dropped within a sixteenth of its cgroup's limit

**Found by** a model, testing [the cgroups' accounts](../cgroup-account.md). 0.6.0 kept it.

**How it showed.** Local memory grew beside a full reservation, until the cgroup had under a sixteenth free. The service was then paged as if it had none, at once or at the daemon's next start.

**Cause.** The third quarter of the margin was for outboxes alone, however little of it they could use. A new daemon also did not know what the last had kept.

**Fix.** A reservation that has been kept may use that quarter, and the outboxes shrink for it. A new daemon takes every reservation for one that was kept.

**Cost.** It is still dropped once less than 1/32 of the limit is free, since the next growth would kill a program. Just before that, each process writes back only 256 KiB at a time.

**Tests.** `test_a_reservation_that_only_just_fits_outlasts_a_restart` in `tests/faults/cache/test_reservations_in_cgroups.py`, and `AReservationStaysWhileAQuarterOfTheMarginIsLeft`.
