# A dead host's last counts hold room back

**Found by** a model, in 0.6.0.

**How it shows.** A daemon is killed within milliseconds of its job's end, and a donor then reboots. The empty fleet grants another host a fraction of its room, and blames the ended job.

Or a host crashes while a donor restarts. From then on no host moves copies to make room for a write, so a run under `--commit touch` gets `SIGBUS` with up to 8% of a donor unused. `free-ended-boots` ends that.

**Cause.** `Demand` keeps what a host's last heartbeat said. In the first case `HostRoom::leaves_room_for_repair` goes by its count of extents for ten minutes. In the second, its count of unsafe extents keeps `FleetState::some_host_repairs` true, so `Balancer::spread_room` always declines.

**Fix.** A donor lowers a host's count in proportion as its copies there are freed. After 10 s of silence, that host counts as repairing nothing, and as having nothing if the donor holds no copy of its.

**Cost.** Hosts take the largest sum that any donor gives. So two hosts that are away together, and share no donor, count as the larger of them.

**Tests.**

- `test_copies_make_way_for_a_write_after_a_host_crashed_beside_a_dead_donor` in `tests/faults/repair/test_stuck_moves.py`
- `test_room_returns_though_the_daemon_dies_just_after_its_job` in `tests/faults/repair/test_stuck_moves.py`
- `src/donor/demand_test.cpp`
