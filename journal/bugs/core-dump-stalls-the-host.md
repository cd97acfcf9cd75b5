# The host daemon's core dump stalled every program for seconds

**Found by** a model, testing 0.5.0. With 48 small processes, a daemon of 82 MiB wrote a core 17 GiB long. An access waited 9.3 s for the next daemon, against 0.07 s without the dump.

**Cause.** The dump had each process's sparse tables, its record and its channel. So it also had keys, and pages of users'.

**Fix.** No `Mapping` is dumped. A core still has the stacks and the heap, but not the page tables. The records are in the state directory until the next daemon changes them.

**Test.** `test_core_dumps.py` adds up what a dump would hold.
