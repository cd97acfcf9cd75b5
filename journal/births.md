# A birth uses what is ready, and first touches are filled outside the lock

## The problem

Each `fork` and each `exec` makes a partition, which cost about a millisecond more than Linux's own work. And sixteen threads
that touched new memory at once took four times as long as natively.

Figures are from eight CPUs of a busy virtual AMD EPYC, with one cluster for each variant and the variants run in turn. They were
taken after the changes were made. Those marked † come only from the changes' commit messages, and were not repeated.

## What was kept

| Commit | Change | Why |
|---|---|---|
| f0c18a8 | The door's threads wait in `accept` | A handshake paid for a second wake-up, a new thread and its random generator |
| 5ecd5c0, 8160115 | The evictor gets ready while the daemon enrols it | The two take about as long† |
| 24f152b | Two channels and two records are kept in stock | A door thread makes them when no process waits |
| 55d92f3 | The pidfd is asked whose thread it is | Reading `/proc` was a twentieth of a small fork† |
| 66af7d0 | A thread that overtakes the filling gets its 16 pages outside the partition's lock, and runs of fresh pages take turns | The bulk lanes spent their time waiting for the lock |

| Median (range) of seven | Native | Before, 133bbe9 | **After, 55d92f3** | Lanes in stock, 6133e0e | Overlap, 4a77754 |
|---|--:|--:|--:|--:|--:|
| `fork`, `_exit` and `wait`, µs | 109 (98-173) | 1,113 (1,094-1,372) | 992 (945-1,158) | 976 (921-1,072) | 902 (871-983) |
| `posix_spawn` of `true`, µs | 550 (515-588) | 1,666 (1,532-2,036) | 1,463 (1,297-1,580) | 1,363 (1,250-1,535) | 1,458 (1,361-1,549) |
| stress-ng, 512 forks, ms | 265 (241-361) | 945 (850-1,148) | 806 (709-971) | 837 (736-1,035) | 829 (675-964) |
| 16 threads touch 16 MiB each, ms | 23 (19-33) | 93 (75-111) | 29 (26-38) | 27 (26-31) | 28 (25-31) |
| 4 threads do, ms | 7 (6-10) | 13 (11-27) | 8 (7-11) | 8 (7-13) | 8 (8-11) |

729b8c5 has the same code as 55d92f3 and took 988, 1,460 and 865 in the first three rows, so 7% in stress-ng is noise.

| Inputs that nothing was tuned to: median (range) of nine, ms | Native | Before | After, with ff39002 |
|---|--:|--:|--:|
| bash starts 240 small programs, half of them in pipelines | 203 (191-247) | 870 (812-936) | 767 (727-823) |
| dash does | 163 (153-174) | 666 (652-716) | 603 (588-657) |
| Python forks 100 times and runs 100 programs | 161 (158-165) | 406 (395-425) | 366 (357-379) |
| gcc builds an empty program ten times | 240 (230-265) | 356 (344-374) | 356 (333-390) |

## What lost

| Tried | Result |
|---|---|
| A socket and a waiting thread in stock for each lane (6133e0e) | No measurable difference†. Above, a spawn is 7% quicker with overlapping ranges, and a fork is not |
| A child's handshake beside the start of its partition (4a77754) | 7-10% on a bare fork† (9% above) and nothing in stress-ng, for one more way to fail |
| Lanes that stop side by side, a shorter filter for the evictor, and a search of libc for both bytes of `syscall` (654477a) | In 50 runs each, a fork took 1,098 µs against 1,103 and 1,122 for two copies of the old code, and a spawn 1,305 against 1,335 and 1,341. dash's script took 655 ms against 642 and 662 |
| Never unmapping a partition's tables, as a bound on what reusing them could gain | 1,185 µs for a fork against 1,171 |

The last two rows were wrong guesses. The thread that starts a child is often still ending the one before, and `munmap` is a fifth of the daemon's
profile. But once that ending was quicker, it got in the way of the parent's snapshot instead.

## What is left

| Step of a small fork, from time stamps in 500 | Median, µs |
|---|--:|
| The call reaches the bulk lane, and the donors clone the heap's extent | 230 |
| The real fork, which waits until the demand lane has read its report | 210 |
| The child's evictor starts, greets the daemon, and waits for its partition | 240 |
| It maps the channel and opens its files | 75 |
| It installs its filter, if it is root | 125 |
| The child goes on, ends with its two threads, and is reaped | 355 |

After `exec`, the library's constructor takes 640 µs: 240 to find and divert libc's calls, and 400 to attach.

This is work, not only waiting: with the program and its whole cluster on one CPU, a fork takes 1,390 µs. In that profile the child and its parent have
42%, the daemon 44% and the donors 11%, and no step but the filter and the real fork has over 7%. Only a process that had no partition
and no evictor until it needed them would come near Linux. That was not built: a restart relies on every process's evictor.

## Planted bugs

Sixteen were planted in and around 66af7d0. Its own tests caught two, and 500 seeds of the simulator four more. Cases in
`src/host/paging/fetching/faults_test.cpp` now catch nine of the other ten.

| Planted | Caught by |
|---|---|
| Filling under the lock; not waking the waiters of refused pages | The first cases |
| Taking a stored page for a fresh one, in either lane | The simulator |
| Dropping a protection fault on a page that is being mapped; a discard that does not wait for one | The simulator (28 seeds, and 1), and new cases |
| A fork that does not wait for one, or that cancels only the first page of a run | New cases |
| Not waking the waiters of a page that was there, the demand lane, or the bulk lane | New cases |
| Dirtying 16 pages while replicas are short; joining a clean run to a dirty one | New cases |
| Losing the rest of a run; not taking turns | New cases |
| Leaving a fault on a *stored* page that is being mapped to the lane that maps it | Nothing. It seems harmless, since that lane wakes the page whatever the outcome |
