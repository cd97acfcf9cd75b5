# In a cgroup, a raised reservation can displace one that came before the raise (open)

**Found by** a model, testing [the order in which reservations stay](older-reservation-yields-in-a-cgroup.md). It showed before that fix too.

**How it shows.** One run reserves 1 MiB, a second 96, and the first is then raised to 64. When local memory grows until they no longer fit, the second falls to 30 MiB, though 96 and 1 would fit.

**Cause.** `Ledger::set_reservation` gives a reservation one place in the order, when it is first made.

**No fix was tried.** A new place for each raise would make a small raise, or one that fails, forfeit the whole reservation's age. Each part needs a place of its own.

**Test,** expected to fail: `test_it_also_stays_beside_one_that_was_raised_after_it` in `tests/faults/cache/test_reservations_in_cgroups.py`.
