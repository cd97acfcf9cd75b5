# At a shutdown the daemon stopped before its programs

**Found** by a model. Nothing ordered the host's unit against containers or users' sessions, and the daemon exited at once. Redis, told to stop at the same moment, hung and saved nothing. The shutdown was simulated.

**Fix.** The unit is ordered before them, and at a shutdown the daemon [outlasts every program](../host-identity.md#shutting-down).

**Cost.** At a boot, logins and containers wait for the daemon's first attempt to start, and so for the network. A program that nothing stops delays a shutdown by 90 s.

**Tests.** `test_at_a_shutdown_the_daemon_outlasts_its_programs` and `test_systemd_stops_sessions_and_containers_before_the_daemon` in `tests/faults/hosts/test_reboots.py`.
