# A large launcher that does more than wait kept the reservation

**Found by:** a model, while fixing [the launcher that only waits](launcher-owns-the-reservation.md).

**How it shows.** A launcher with another thread or an event loop, or with half of the reservation resident, stays the owner. Its service has only unreserved frames.

**Cause.** No rule can tell it from a service that has started a large helper, and that service must keep its pages. Only the user knows which it is.

**Fix.** `farfence run --owner PROGRAM` says so. Without it the guess is as before, and still wrong for such a launcher.

The rule for launchers that only wait stays too, since 0.5.0's manual promises it. But it has left the ledger, which knows only whether a process may own the reservation.

**Test.** `test_so_does_a_launcher_that_has_another_thread_if_the_service_is_named`, in `tests/faults/cache/test_kept_reservations.py`. It replaces an expected failure that named nobody.
That one ran the same program with the same orders as `test_a_service_that_waits_for_a_large_helper_in_one_thread_stays_the_owner`, and wanted the opposite result.
