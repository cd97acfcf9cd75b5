# A younger namesake takes a detached service's reservation (open)

**Found by** a model, in 0.6.0.

**How it shows.** A service with 96 MiB configured has detached, and holds 12. An idle run starts under its name. The service then uses 90 MiB and holds 28, while status shows no problem.

**Cause,** read from the code and not confirmed. `is_spent` takes a run for finished if its first process has ended and it holds little. `Runs::pass_on` never gives the reservation back.

**Test,** expected to fail: `test_a_detached_service_keeps_its_configured_reservation_from_a_younger_namesake` in `tests/faults/cache/test_detached_services.py`.
