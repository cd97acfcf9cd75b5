# A run that began under 0.6.0 does not fall back on its own `--reserve-room` (open)

**Found by** a model, testing an upgrade.

**How it shows.** A run starts under 0.6.0 with `--reserve-room`, while room is configured for its name. After the host's upgrade, `set-host --unreserve` leaves it with no reserved room, and says nothing of that.

**Cause.** 0.6.0 set the run's own figure to zero before it recorded the run. Later daemons record it beside the configured one.

**Not fixed.** The new daemon has no record of what was asked, and cannot tell such a run from one that asked for nothing. It refuses the processes that 0.6.0 paged, but a run can outlive those, as under a script that restarts its service. Give it the room again with `farfence set NAME --reserve-room`.

**Test,** expected to fail: `test_a_run_falls_back_on_its_own_room_after_an_upgrade` in `tests/faults/upgrades/test_too_early.py`. It clears that figure in the run's record.
