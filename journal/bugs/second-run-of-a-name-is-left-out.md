# The second run of a configured name lacks some of its terms

**Found by** a model, in 0.6.0.

**How it shows.** Status calls the second run a service, but it kept 12 MiB of a fair share of 21 while a job had its turn.

If two namesakes are running when `set-host` gives their name room, the younger is refused that room, even after the older has ended.

**Cause.** `Runs::apply` makes every run of the name a service, but the ledger's `latency` asks for a reservation, which only the oldest has. `Runs::configure_rooms` takes over only the oldest run's `RunRoom`.

**Fix.** One function works out the class, and the ledger is told the result. A configured room is an object of its own, on which every run of the name draws from the moment that it exists. See [the design](../lasting-terms.md).

**Tests.**

- `test_the_second_run_of_a_configured_service_waits_for_no_turn` in `tests/faults/cache/test_lasting_terms.py`
- `test_all_running_namesakes_share_room_that_is_configured_for_them` in `tests/faults/repair/test_room_of_runs.py`
