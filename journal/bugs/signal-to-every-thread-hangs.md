# A program that signals every listed thread waits for ever (partly open)

**Found by:** a model, testing 0.4.0.

**How it showed.** libcap's `libpsx` does so, to change every thread's ids or capabilities. With its version 2.78, the first such call never returned.

**Cause.** The evictor is listed in `/proc`, and blocks every signal. It cannot run the program's handler, since it has no thread-locals and may not touch far memory.

**Fix,** for calls through libc in a run. A signal to one of farfence's threads fails with `ESRCH`, and from then on `/proc/self/task` does not list them. To that program they seem to have ended.

| Instead | Why not |
|---|---|
| Only the error | It does not help a program that heeds none, and lists the threads until each has answered or gone |
| Never list them | A program that gives all its threads a set of cores would leave ours out. The fix changes nothing for a program that sends them no signal |
| Make the evictor a process that shares the memory | It would cure the rest too, but would outlive `exec` and escape the sandbox |

A program with `libpsx` 2.78 and four threads that thrash then made 51 such calls, the last of them `setresuid`, in 5 runs of 5.

**Cost.** Two more of libc's functions are replaced, `tgkill` and `getdents64`. What the roll call orders does not reach the evictor. It follows ids and capabilities by itself, but [not a filter](evictor-outside-the-sandbox.md).

**Not fixed** for raw calls, which no filter traps, or with the library alone, which replaces nothing in libc. An assistant that is just ending can take a signal and give no answer, as any thread of libc's can.

**Tests.** `signal` and `roll-call` of `test_it_runs_as_in_linux`, in `tests/programs/behaviour/test_demanding.py`. Its `raw-signal` is expected to fail.
