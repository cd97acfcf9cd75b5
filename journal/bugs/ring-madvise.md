# With the library alone, a ring discarded far pages unseen (open for guard regions)

**Found by** a model, when the library got [an allocator's contract](../library-contract.md), and shown again on 0.4.0. `IORING_OP_MADVISE` succeeded. Absent pages then came back with
their old contents, and resident ones raised `SIGBUS`. It breaks the contract's first rule.

**Cause.** The operation is no system call, so seccomp cannot see it. A run restricts each ring as it is made. The library alone does not see that happen.

**Fix.** Such a process's userfaultfd has `UFFD_FEATURE_EVENT_REMOVE`. The daemon kills it, with a message, for any discard that it did not order, and maps no page between reading a report and judging it.
It reads reports into the process's record, so if it is killed in between, its successor judges them. The channel would not do, since a process could forge a report there.

Every discard then waits for the daemon, and holds up its fills. With nothing else changed, a scan fell from 529-646 MiB/s to 200-219. So the evictor moves clean pages to its staging area,
which has a second userfaultfd that reports nothing.

**Cost,** with the library alone. Three runs in turn, on four cores of a machine with a load of 100, which hides any small difference:

| | Before | After |
|---|--:|--:|
| Random reads a second | 5,000-11,800 | 6,100-13,800 |
| A scan, MiB/s | 702-1,058 | 779-1,176 |
| A write fault and `farfence_discard` of that page, µs | 42-74 | 166-273 |

An earlier series, with the moves alone, made the scan 513-542 MiB/s against 529-646. Each move flushes the TLB, which should cost more where many threads run on idle cores; that was not measured.
A discard or free of resident pages always waits for the daemon. So does the drop of a clean page that cannot be moved, as when it is pinned. The evictor has one more descriptor.

**The limit.** The program is killed, where every other such call gets an error. Old contents can still come back
if the evictor is dropping those very pages the slow way, or after a ring installs and removes a guard region, which the kernel does not report. The last was staged on Linux 7.3: both operations succeeded, and an evicted page read its old byte where Linux gives zero.

Only a program that breaks the library's first rule meets this, and the kernel gives a library no means to stop it:

- A ring's worker makes no system call, so no filter sees the operation.
- `madvise` refuses a discard or a guard only on a mapping that is locked, special or of huge pages, or sealed and read-only. Far memory can be none of those.
- A guard that has been removed leaves an empty entry, just as an eviction does. Only a marker in each absent page would show it, by `UFFD_FEATURE_WP_UNPOPULATED`. That costs a call at each eviction and fault, and leaves a race.
- A ring can be restricted only before it is enabled. The program's rings may be older than the attachment. Recent source can restrict a whole task, but our kernel refused that, and it too would miss those rings.

The race with the evictor could be narrowed by counting reports. We did not add that, since a wrong count would kill a program that keeps the rules.

| Idea | Outcome |
|---|---|
| Carry the discard out | The report does not tell `MADV_FREE` from `MADV_DONTNEED`. After the first, our removing a dirty page could lose a later write. After the second, evicting it before the kernel does would keep its old contents |
| `IORING_REGISTER_BPF_FILTER` for the attaching thread, which Linux 7.0 added | Built, and removed. Our 7.3 kernel answered `EINVAL`, even on a ring, so it could not be tested. It would miss earlier rings and threads, and Linux 6.12 |
| Trap `io_uring_setup`, as 0.3.0 did | The programs that it starts inherit the filter without the handler. Guessing whose call it was gave wrong answers |
| Refuse every ring | Rings may read and write far memory, so programs that follow the manual would stop working, and so would their children |
| Lock the arena on fault, which makes the advice fail | It needs 256 GiB of `RLIMIT_MEMLOCK` |

A second attempt tried each remaining means on Linux 7.3:

| Means | Outcome |
|---|---|
| `mseal` | The ring's guard is still installed |
| A lock on fault | The guard fails with `EINVAL`. But only root could lock the arena, and an ordinary user's program would be no safer |
| `IORING_REGISTER_RESTRICTIONS` for the task | `EINVAL` |
| The `gu` flag in `/proc/PID/smaps`, which outlasts the guard | It shows. But it would have to be read before each page is mapped, and that file walks all the page tables |

A third attempt, by another model, was free to change the formats. It used probes on Linux 7.3, and built nothing.

| Means | Outcome |
|---|---|
| A marker in each absent page, read before the page is mapped | It shows the guard: the marker was there before, and gone after. Marking took 0.9 µs and reading 1.0, on every eviction and miss of every such process. But a drop also erases it, so a guard between the drop and the marking would still pass |
| Restrictions for the task, with the arguments that the source of 7.0 asks for | `EINVAL` again. By that source a task can have only one set, which its children inherit, and earlier rings and threads have none |
| Have the daemon raise the process's `RLIMIT_MEMLOCK`, for a lock on fault | Not tried, since this machine forbids raising it. The program could then lock any other memory too |

A fourth look found no means that those had missed. The raised limit is still untried, for the same reason.

Under `farfence run --heap local` the operation fails with `EACCES`.

**Tests.** `test_with_the_library_alone_a_discard_by_ring_gives_no_old_contents`. It demands the kill and its message. One that demanded an error went when this became a limit: it had never passed, and as an expected failure it held only that same kill. `test_nor_does_a_discard_whose_report_the_daemon_has_read_as_it_dies` holds the daemon with a tracer. `test_nor_does_a_guard_region_by_ring` is expected to fail.
