# A program that forks just after it has grown is killed by its cgroup

**Found by** a model, in 0.6.0 too.

**How it shows.** Alone in a cgroup of 170 MiB, a program fills 120 MiB, forks at once, and rewrites them. The kernel killed parent or child in 6 of 10 runs on idle cores. With a rest before the fork it killed neither.

**Cause,** in 0.6.0. `Account::has_room_to_copy` goes by the cgroup's spare memory at the daemon's last look, which was before the growth. So the parent's copies are not rationed.

**Fix.** Growth draws on the cgroup's [one account](../cgroup-account.md) at once, and the daemon looks at the cgroup at each `fork`.

**Cost.** A `fork` in a cgroup with a limit reads that cgroup's files.

**Tests.** `test_a_program_that_forks_just_after_it_has_grown`, in `tests/faults/cache/test_cgroup_kills.py`, and `LedgerTest.RoomForAParentsCopiesIsPromisedOnceAndNotAfterItHasGrownIntoIt`.
