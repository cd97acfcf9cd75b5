# A configured reservation overwrites the run's own (open)

**Found by** a model, in 0.6.0.

**How it shows.** A run with `--reserve 64M` keeps only the configured 16 MiB after `set-host --unreserve`. A run with `--reserve-room` is refused that room once `set-host` has configured less room or fewer copies for its name, or has removed the reservation again. Each command reports success.

**Cause,** read from the code and not confirmed. `Runs::rewrite` cuts the recorded reservation down to the configured one. `RunRooms::configure` takes the run's room over, and does not keep the run's own figures.

**Tests,** expected to fail:

- `test_a_run_falls_back_on_its_own_larger_reservation` in `tests/faults/cache/test_lasting_terms.py`
- `test_a_run_keeps_its_own_room_when_room_is_configured_for_its_name` in `tests/faults/repair/test_room_of_runs.py`
