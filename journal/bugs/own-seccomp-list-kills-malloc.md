# A program's own seccomp list killed it in `malloc`

**Found by** a model, testing 0.4.0. A list that is enough natively lacked `prctl` or `sched_yield`, and the program died of `SIGSYS`.

**Cause.** farfence made those calls on the program's thread: `PR_SET_MM` at each `brk`, `PR_GET_TID_ADDRESS` at each thread's end, and a yield while it spun for the daemon's answer.

**Fix.** The evictor tells the kernel of the break. A thread sleeps for an answer at once. The tid word is asked for only in a program that has had a far one.
We did not divert `seccomp` to notice a filter and then leave the calls out: an inline call would be missed, and an inline `brk(0)` would go wrong.

**Cost.** An `sbrk` that needs no new page takes 12-52 µs, where it took 2. `mmap`, a touch and `munmap` of 32 MiB took 2.3-2.6 ms against 2.4-2.7, and taking and giving back
writing 0.41-0.45 ms against 0.36-0.45. Those are three runs each, on four cores of a machine with a load of 160. On an idle one each call to the daemon should pay one more wake-up.

**What a list still needs** is in [the manual](../../docs/compatibility.md#processes-and-signals).

**Test.** `test_it_runs_as_in_linux[filter-16M]`.
