# Silent connections cost the daemon a thread each

**Found by:** A model, testing 0.4.0.

**How it showed.** 512 connections of one user that sent nothing raised the daemon from 14 threads to about 500, for 30 s.

**Cause.** Each handshake has a thread, so that none delays another.

**Still open.** No fix was built. Waiting for greetings in one thread would not do, since a caller can fall silent after its greeting. The whole handshake would have to be driven by events.

**Test.** `test_silent_callers_cost_the_daemon_few_threads`, in `tests/faults/test_kept_reservations.py`.
