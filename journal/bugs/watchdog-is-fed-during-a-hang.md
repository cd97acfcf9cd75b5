# A daemon whose workers hang keeps feeding the watchdog (open)

**Found by** a model, in 0.6.0.

**How it shows.** With its workers stopped by `ptrace`, a host daemon served nothing for 45 s, and reported all the while that it was well. No real hang of that kind is known.

**Cause,** read from the code and not confirmed. `keep_watchdog_quiet` reports unless a `VitalStep` is overdue. A host has those only in its fleet and controller threads, and a donor only in `Donor::keep_up`.

**Test,** expected to fail: `test_it_stops_reporting_to_the_watchdog_when_its_workers_hang` in `tests/faults/hosts/test_daemon_health.py`.
