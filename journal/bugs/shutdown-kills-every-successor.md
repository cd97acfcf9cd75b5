# During a shutdown, the supervisor killed each successor with `SIGUSR1`

**Found** by a model. With a crash after that signal, and a silent name server, about ten successors died each second, for ever.

**Cause.** The signal was passed on as soon as a child held the turn, which is before it had blocked it.

**Fix.** Only a daemon that serves is told, and a child blocks the signal first of all. Also, the orderly end of a daemon that a reload has stopped no longer passes for the end of the shutdown.

**Cost.** None.

**Test.** `test_a_shutdown_goes_on_through_deaths_until_the_last_program_has_ended` in `tests/faults/hosts/test_supervision.py`, and `AShutdownOutlastsTheDaemonThatAReloadStops`.
