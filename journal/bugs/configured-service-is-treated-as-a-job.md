# A service whose reservation was in the host's file never spun

**Found by** a model that followed 0.7.0's guide to deploying. With `reservations = ["graph=..."]` and `farfence run --name graph`, the service's threads slept at every miss, and its JVM got no young generation. With `--reserve` it had both.

**Cause.** Only the daemon knows the configuration. The launcher and the library worked the class out again, from the run's own options.

**Fix.** The daemon's answers to `open_run` and `attach` now say whether the run is a service, and how large its configured reservation is. Spinning and [the advice](../runtimes-get-advice.md) go by that. So it also holds for a process that joins a container later.

**Cost.** Eight spare bytes of `Answer`. An earlier daemon leaves them zero, and the run then goes by its own options, as before. A process learns its class when it attaches, so one that is running when its name is first configured does not begin to spin.

**Tests.** `tests/programs/behaviour/test_configured_services.py`. 0.7.0 fails both.
