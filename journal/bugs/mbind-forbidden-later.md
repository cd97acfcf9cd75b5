# A program that forbids itself `mbind` can be killed (partly open)

**Found** by reading, and shown by a model that tested 0.4.0. An ordinary user's program puts a filter that forbids `mbind` on all its threads. No dirty page can then be [tested](../held-pages.md) and leave, and it is killed once it outgrows its quota.

**Fix,** for a call through libc in a run. A lone thread's first filter reaches the evictor only as [a copy that spares its calls](evictor-outside-the-sandbox.md). Any other filter for all threads gets `EPERM` and a message, if it or an earlier one of that thread's forbids `mbind` by its number. At first any thread's counted, and a model showed that this refused harmless filters.

**Cost.** Such a filter is refused even in a program that would never have outgrown its quota.

**Not fixed** for a raw call, the library alone, a filter that the caller has inherited from another thread, or a later filter that looks at `mbind`'s arguments. Evicting untested could lose a read silently. Refusing every `SECCOMP_FILTER_FLAG_TSYNC` would stop sandboxes that work today, such as QEMU's.

A second look, by reading, found no way that is both safe and harmless:

| Option | Why not |
|---|---|
| Let the daemon test the staged pages | `move_pages` and `migrate_pages` skip a page that is already on its node, and `mbind` acts only on the caller |
| Trap `seccomp`, and put an exception for our `mbind` before the program's filter | It silently weakens a sandbox, and the trap must then return under the new filter |
| Make the evictor a process that shares the memory | It would cure this and [the roll call](signal-to-every-thread-hangs.md), but would outlive `exec` and escape the sandbox |

The program's standard error [names the cause](silent-kill.md).

**Tests.** `test_a_lone_thread_may_forbid_all_threads_a_call_of_paging` and the next, in `tests/system/test_evictors_sandbox.py`. `test_a_program_that_forbids_itself_mbind` in `tests/programs/behaviour` makes a raw call, and is expected to fail.

Trying calls at the start does not help, since this filter comes later.
