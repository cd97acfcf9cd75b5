# `fork` froze a program whose other threads were faulting

**Found by:** a model, testing 0.4.0.

**How it showed.** Beside 500 faulting threads a `fork` took seconds, or did not return in 20, and the other threads stood still too.

**Cause.** The kernel reports a fork only when no fault is pending, and refuses pages until the report is read. The daemon read eight faults a turn, and woke each thread whose page was refused. It faulted again, so the queue seldom emptied.

**Fix.** While a fork is expected, the daemon reads the whole queue before it serves any of it. Only one worker visits a forking partition, so nobody wakes a thread meanwhile.

**Result.** On four shared cores, ten forks took 26 s before, and forty now take about 4 s with the test's set-up.

**Test.** `test_it_runs_as_in_linux[fork-16M]`, in `tests/programs/behaviour/test_demanding.py`.
