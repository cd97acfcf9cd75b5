# A fixed `mmap` over a local mapping froze a program whose threads were faulting

**Found by:** a model, testing [the fix that makes that call one step](../holds.md), which caused it.

**How it showed.** Beside 500 faulting threads the call took up to 5 s, and the threads stood still too.

**Cause.** The call now moves a registered mapping, and the kernel reports that like [a fork](fork-livelock-with-faulting-threads.md): only when no fault is pending. The fix for forks drained the queue only while a fork was expected.

**Fix.** The daemon also drains it once the kernel has refused a page with `EAGAIN`.

**Test.** `test_it_runs_as_in_linux[replace-16M]`, in `tests/programs/behaviour/test_demanding.py`.

With 100 calls the test took 33 s without the fix, which was within its 40, and 2 s with it. It now makes 300.
