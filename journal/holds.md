# A memory call holds other threads' faults

**Problem.** `mremap`, a fixed `mmap`, `munmap` and `mprotect` each take several steps here, and other threads ran between them. Six bugs came of that.

**Decision.** The calling thread writes a range into the channel. The daemon leaves faults there unanswered, either all of them or only writes, and the thread wakes the sleepers when it has finished.
Beginning a hold takes no call, and a new daemon finds it where the old one did. Work that the daemon had begun is ended by the discard or flush that the call needs anyway.

A hold stops only faults, so a mapped page must still be taken away, or written back, before its contents are final. And the calling thread is held like any other, so it fills a held range
with `UFFDIO_MOVE` and `UFFDIO_COPY`, and reads only where just writes are held.

| Option | Verdict |
|---|---|
| Serve only the calling thread's faults | Rejected. A page that is mapped for it is mapped for all |
| Write-protect dirty pages for the length of the call | Rejected. A new daemon would take them for clean |
| Keep held faults in the daemon's list of waiters | Rejected. They would be served after their mapping had gone, and would show as waits for a frame |
| The kernel's own `mremap` for far pages | Not built. It would carry pins along, but leaves pieces of the arena that never merge again, and does nothing for absent pages |
| Refuse `MREMAP_FIXED` and `MREMAP_DONTUNMAP` | Rejected. The manual says that they work |

**Cost.** Three runs of each build in turn, on four cores of a busy machine, with simulated links. Each figure is the range of the runs' medians.

| Call | Before | After |
|---|--:|--:|
| `mmap` and `munmap` of 64 KiB, µs | 9.8-11.3 | 9.3-10.9 |
| `mprotect` of a page, there and back, µs | 5.6-6.2 | 5.8-7.7 |
| `mremap` that moves 64 KiB, µs | 117-207 | 225-272 |
| The same for 32 MiB, resident, ms | 7.3-8.6 | 7.1-10.2 |
| That, over another mapping, ms | 8.4-10.0 | 19-26 |
| The same for 128 MiB under a limit of 16 MiB, ms | 335-660 | 377-730 |
| That, over another mapping, ms | 390-730 | 741-1,394 |

**What we got wrong.** At first `mremap` opened its destination, and only then had the daemon discard it. A late fault that had passed the check for holds could map zeros there for a moment.
Under kills of the daemon a reader met them in 2 runs of 90. With the discard first, none did in 724. Pages that the caller puts in place also took frames while writes had to wait; the call now waits too.

**Limits.** A destination that was free fills while the rest of the source can still be read; nothing is lost by that. An inaccessible source can be read during its move.
A tracer that reads a held page, while it has stopped the calling thread, waits for ever.

**Tests.** `OneStep.*` in `tests/programs/behaviour`, also under constant kills of the daemon (`test_calls_are_one_step_while_the_daemon_is_killed`). The simulator's programs hold writes; with the daemon ignoring holds, 8 of 100 seeds fail.
