# A daemon whose log was stuck did not end

**Found** by a model, fixing [another effect of a stuck log](stuck-log-stalls-failover.md). With a full pipe for a log, a donor did not end on `SIGTERM`. Neither daemon ended after a failure, so nothing would have restarted it.

**Cause.** The cause of a failure is written directly, and an exit joins the thread that writes the log. A host that is told to stop does neither.

**Fix.** Once a daemon has stopped serving, an alarm ends it within 2 s, with the status that it would have had.

**Cost.** Lines that cannot be written in that time are lost.

**Left.** A complaint about the settings, which comes before anything is served, still waits for the log. `SIGTERM` ends that wait.

**Test.** `test_a_daemon_ends_while_its_log_is_stuck` in `tests/faults/hosts/test_unrelated_stalls.py`.
