# A configured reservation overwrites the run's own

**Found by** a model, in 0.6.0.

**How it shows.** A run with `--reserve 64M` keeps only the configured 16 MiB after `set-host --unreserve`. A run with `--reserve-room` is refused that room once `set-host` has configured less room or fewer copies for its name, or has removed the reservation again. Each command reports success.

**Cause.** `Runs::rewrite` cuts the recorded reservation down to the configured one. `RunRooms::configure` takes the run's room over, and does not keep the run's own figures.

**Fix.** The record keeps what a run asked for apart from what it has. A run keeps its own room beside a configured one, and does not trade its own reservation for a smaller one. When a configured one goes, what the run asked for is judged as `farfence set` would judge it. `set-host` names each run that it leaves with less. See [the design](../lasting-terms.md).

**Cost.** While a run keeps a larger reservation of its own, the configured one needs cache beside it.

**Tests.**

- `test_a_run_falls_back_on_its_own_larger_reservation` in `tests/faults/cache/test_lasting_terms.py`
- `test_a_run_keeps_its_own_room_when_room_is_configured_for_its_name` in `tests/faults/repair/test_room_of_runs.py`
