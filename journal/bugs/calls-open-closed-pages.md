# Memory calls opened pages for a moment, and other threads got in

**Found by** a model that tested 0.7.0, in three ways. 0.6.1 has at least the first.

**How it showed.**

- While `mremap` moved a `PROT_NONE` mapping, other threads read its contents, and then zeros, in place of `SIGSEGV`. They could also read an early mapping while it grew.
- While `mremap` moved a read-only mapping onto a hole, they could write to it.
- While `munlock` ran, they could read a `PROT_NONE` page.

**Cause.** Each call opened the pages in order to copy them, and relied on a hold. A hold stops only faults, and it ended before the pages were closed again.

**Fix.** No call opens them. We went through every `mprotect` of the program's memory:

| Caller | Now |
|---|---|
| `mremap`'s destination, and its stop | They have the source's protection from the start. `UFFDIO_COPY` fills any mapping |
| `mremap`'s source | It stays closed. The evictor reads it through `/proc/PID/mem`. That raises no fault, so the new call `fetch` has the daemon map what is absent |
| The same, if it is writable and executable | It loses execution meanwhile, which opens nothing |
| `munlock` | It writes nothing back. The pages leave later, like any closed ones |
| `mprotect` that closes pages | It only ever took writing away first |
| The growth of an early mapping | The pages are opened once they are at an address that the program has not been given |
| A new child that cannot read its closed pages | It still opens them to write them back. It has one thread, which is still inside `fork` |
| The trial of `RLIMIT_DATA` | It opens free addresses under a hold, where no page is mapped |
| Pages that are filled ahead | They are opened only by the call that gives them to the program |

`Call::fill` would have fetched stored pages, with an earlier daemon too. But it cannot say that a page is all zeros, or lost, so the caller could have waited for ever.

At first `fetch` loaded only as read-ahead does, which gets no overdraft. A model locked as much as a run's `--limit`, and the move then hung or gave `EBUSY`, in 10 of 10 runs. Its first page now gets a frame as a fault does.
In 2 of 15 runs of that fix's test, the program was then stopped for a lost page. The turn that answered the call also ordered the page out, a thousand times over. It now stays until the next call.
Such a move goes one page at a time: 64 MiB took 25-27 s on a busy machine, against 6 s in 0.7.0.

**Cost.** [Some processes cannot move closed pages](closed-pages-cannot-always-move.md), and in those, pages that are closed while locked [stay in the cache](inaccessible-pages-stay.md).
Under a daemon of 0.7.0, a new library's move of closed data gives `EBUSY` before it begins. At first it began, and a model showed that it could then wait for ever for a `fetch`. A move that is under way as the host goes back still waits for a later daemon. Changed pages that arrive in a read-only mapping leave by the slower copy.
In three runs each in turn, at a load of 100, moving 16 MiB took 252-321 ms if they were closed, against 307-357, and 292-390 ms if they were read-only, against 263-306.

**Tests.** `NeverWider*` in `tests/programs/behaviour/never_wider_test.cpp`, `test_an_early_mapping_stays_closed_while_it_grows` and `test_they_move_while_locked_pages_fill_the_quota`.
