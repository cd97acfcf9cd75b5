# A large launcher that does more than wait keeps the reservation (open)

**Found by:** a model, while fixing [the launcher that only waits](launcher-owns-the-reservation.md).

**How it shows.** A launcher with another thread or an event loop, or with half of the reservation resident, stays the owner. Its service has only unreserved frames.

**Why it stays.** No rule can tell it from a service that has started a large helper, and that service must keep its pages. The test below and `test_a_service_that_waits_for_a_large_helper_in_one_thread_stays_the_owner`
run the same program with the same orders, and want opposite results. Only the user knows which it is, and says so by giving the service its own `farfence run`.

**Test,** expected to fail: `test_so_does_a_launcher_that_has_another_thread`, in `tests/faults/cache/test_kept_reservations.py`.
