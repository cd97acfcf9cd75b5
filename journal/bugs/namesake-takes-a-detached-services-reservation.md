# A younger namesake takes a detached service's reservation

**Found by** a model, in 0.6.0.

**How it shows.** A service with 96 MiB configured has detached, and holds 12. An idle run starts under its name. The service then uses 90 MiB and holds 28, while status shows no problem.

**Cause.** `is_spent` takes a run for finished if its first process has ended and it holds little. `Runs::pass_on` never gives the reservation back.

**Fix.** One function, `rightful_holder`, decides afresh at every tick. A small detached run keeps the reservation while it holds 2 MiB, and at least half of what the younger run holds. It gets it back when it grows, by its cache or by its committed memory. See [the design](../lasting-terms.md).

**Cost.** A run that has under 2 MiB in the cache still looks like a leftover shell. It loses the reservation for good to a namesake that uses it first, or that was admitted with a `--reserve` of its own for which the configured one stands in.

**Test.** `test_a_detached_service_keeps_its_configured_reservation_from_a_younger_namesake` in `tests/faults/cache/test_detached_services.py`.
