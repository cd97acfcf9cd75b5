# A dead host's last counts hold room back (open)

**Found by** a model, in 0.6.0.

**How it shows.** A daemon is killed within milliseconds of its job's end, and a donor then reboots. The empty fleet grants another host a fraction of its room, and blames the ended job.

Or a host crashes while a donor restarts. From then on no host moves copies to make room for a write, so a run under `--commit touch` gets `SIGBUS` with up to 8% of a donor unused. `free-ended-boots` ends that.

**Cause,** read from the code and not confirmed. `Demand` keeps what a host's last heartbeat said. In the first case `HostRoom::leaves_room_for_repair` goes by its count of extents for ten minutes. In the second, its count of unsafe extents keeps `FleetState::some_host_repairs` true, so `Balancer::spread_room` always declines.

**Tests,** expected to fail:

- `test_copies_make_way_for_a_write_after_a_host_crashed_beside_a_dead_donor` in `tests/faults/repair/test_stuck_moves.py`
- `test_room_returns_though_the_daemon_dies_just_after_its_job` in `tests/faults/repair/test_stuck_moves.py`
