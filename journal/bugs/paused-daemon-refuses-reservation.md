# A pause of the host daemon refused a reservation

**Found by:** A model, testing 0.4.0.

**How it showed.** A service that started just before a pause of 3 s was refused, and the message blamed neighbours without naming any.

**Cause.** The ledger's timeouts counted the daemon's own absence.

**Fix.** The ledger reads a `RunningClock`, which counts at most 250 ms of a gap between two readings.

**Test.** `test_a_pause_of_the_daemon_refuses_no_reservation`, in `tests/faults/cache/test_run_terms.py`.
