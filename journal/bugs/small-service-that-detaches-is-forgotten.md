# A service that detaches while it is small loses its run (open)

**Found by** a model, in 0.6.0.

**How it shows.** The host takes the run for ended, and after 10 s grants its cache to others. The service is then refused when it grows, and ends with status 126. That befell every service that had set its title, and 16 of 24 that forked twice. One that detaches while the daemon is down also loses what `farfence set` had changed.

**Cause,** read from the code and not confirmed. When a run's last known process ends, `Processes::on_ended` searches `/proc` once for the run's token. It misses a process that is born meanwhile, or whose title has overwritten its environment. `Processes::reopen_runs` makes no search at all.

**Tests,** expected to fail:

- `test_a_run_lasts_though_its_service_has_set_a_title_and_detached` in `tests/faults/cache/test_detached_services.py`
- `test_a_run_lasts_though_its_service_detaches_twice` in `tests/faults/cache/test_detached_services.py`
- `test_a_run_lasts_though_its_service_detaches_while_the_daemon_is_down` in `tests/faults/cache/test_detached_services.py`
