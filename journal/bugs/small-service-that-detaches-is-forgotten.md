# A service that detaches while it is small loses its run

**Found by** a model, in 0.6.0.

**How it shows.** The host takes the run for ended, and after 10 s grants its cache to others. The service is then refused when it grows, and ends with status 126. That befell every service that had set its title, and 16 of 24 that forked twice. One that detaches while the daemon is down also loses what `farfence set` had changed.

**Cause.** When a run's last known process ends, `Processes::on_ended` searches `/proc` once for the run's token. It misses a process that is born meanwhile, or whose title has overwritten its environment. `Processes::reopen_runs` makes no search at all.

**Fix.** The search is gone. Each small process holds [a lock that its children inherit](../ties.md), and the run lasts while anybody does. A process that has lost that lock and outlived its run is no longer refused: it goes on with what can still be reserved.

**Cost.** A few system calls at each `exec`, and one descriptor that a static program inherits. A small process of 0.6.0's library no longer keeps its run open.

**Tests.**

- `test_a_run_lasts_though_its_service_has_set_a_title_and_detached` in `tests/faults/cache/test_detached_services.py`
- `test_a_run_lasts_though_its_service_detaches_twice` in `tests/faults/cache/test_detached_services.py`
- `test_a_run_lasts_though_its_service_detaches_while_the_daemon_is_down` in `tests/faults/cache/test_detached_services.py`
- `test_a_run_lasts_just_as_long_as_an_orphan_that` and `test_a_process_that_has_outlived_its_run_goes_on_without_the_reservation`, in the same file
