# A check of 0.6.0's miss path

By a model that had written none of it, on builds from `493b683` to `9595cb2`. It ran real daemons on one machine of 32 cores, at a load of 30 to 265, with scripts of its own that are not in the project.
Machines were simulated as in [the last check](check-0.6-daemons.md). It found no wrong byte, no loss that the guarantees forbid, and no hang.

## The promises

| Promise | How it was judged |
|---|---|
| One donor's or domain's loss loses nothing, nor does another once no copy is single | No `SIGBUS`, with each loss made as soon as status allowed. After damage, that meant waiting for `unchecked_bytes` too |
| A process reads its latest write, even if a donor returns old or damaged, and a child its parent's at the `fork` | Every access against a model |
| Many workers serve one page without the lock: an old reply maps nothing, a first write is not missed, and no waiting thread is forgotten | The same, with all threads on the same pages. Every thread must end |
| A memory call is one step, and pinned pages stay | Accesses that race with calls, and direct reads into pages that others write |
| A reservation is kept | A small service's own count of resident pages |
| Memory is refused, never lost, and room returns | Only `ENOMEM`, no failed first touch, and no copy left at the end |
| Two copies again, with or without the host | Calm within 40 s, and three losses in turn while hosts were away |
| No stall of a second beside one fault | Judged, but never on idle cores. Waits for a crowd's `mremap` were left out |

## The method

The last check's recorder gives each thread its own bytes, in processes of under 100 MiB, so it reaches no stripe and seldom an assistant. A second one, the *crowd*, has 4 to 256 threads on 180 to 360 MiB, with a cache of 1 to 64 MiB.
They add to counters in the same pages, and rush together at cold pages, at those that may be leaving, and at those under a memory call. Local memory counts the additions that have begun and ended.
Each value seen must lie between those two counts, no two additions may find the same value, and every other word must fit its place.

Beside them, threads scan and rewrite, read with `O_DIRECT`, fork, and call `mprotect`, `madvise`, `munmap`, `mmap` and `mremap`. Some runs use the library and its hints.

Each run of the crowd first plants seven faults in the program, and stops unless all are caught. Six more were planted in a scratch build of `493b683`:

| Planted in the product | Wrong accesses reported |
|---|--:|
| One first write in 100 inside the gate leaves its page clean | 31 |
| An outdated reply is mapped | 21 |
| One page in 20,000 of read-ahead is spoilt | 19 |
| One clean page in 100, beyond stripe 0, is not protected | 32 |
| An audit passes whatever its digest, and stores are set back | 82,290 |
| Assistants spoil one page in 100 | 9,080 |

Two were missed at first. The assistants' fault had not been switched on. No outdated reply met a loading page until a few hundred pages came and went for 25 s under delayed packets, and then five did. So that race is thinly covered.

With nothing planted, that build counted in 30 s: 485,000 plain faults, 93,000 that joined a load, 39,000 visits to a closed gate, 387 closings with a worker inside, 507,000 replies straight from a store, and 2,400 audits of which 197 differed.
Five seconds of scans had 20,000 to 30,000 streamed replies.

## Counts

After a first trial there were 88 runs, most with 20 to 50 s of faults: several at once, one at a time, on full donors, with hosts away, and on up to 24 donors. Six failed, as did the trial, for the reasons below. All 19 on `9595cb2` held.
Eight were of a branch that places extents in groups, five of them with enough donors to use those. That is too few to count as its check.

They had 158 million reads, 81 million writes, 155,000 direct reads, 14,700 forks and 11,000 calls of `mremap`. Of the accesses, 11 million overlapped another thread's write to the page, and 4 million met a memory call. `/proc` showed 161 striped processes and 2,719 assistants.
Donors were destroyed, damaged or set back 642 times, and daemons were killed, stopped in order, paused, cut off and slowed. `SIGBUS` came only in the two runs whose losses did not wait for repair.

Three runs had both daemons under ThreadSanitizer, on `622b0d3`. It reported nothing in the host. In the donor it reported the read without a lock in `Body::find_in_place`, which is meant, and the plain store that clears a damaged page's version.

## Finds

| Find | Shown by |
|---|---|
| `mremap` of 30 to 40 MiB takes seconds in a process that thrashes, and its writers wait | 1.5 to 4.5 s with no fault, and 17 s among faults. `86264a3` took 4.6 s, so it is not new. Two runs failed on it before those waits were left out, and one on the `LONG_WAIT` that it raised |
| A `fork` just after the donors' start holds up other threads' memory calls | 1.1 to 2.1 s in two runs, at a load of 200. The donors were probably still taking their memory |
| A small `mremap` took 2.2 s beside a drain | Once, at a load of 228. The cause was not found |
| The first guarantee now asks more of an operator | A page that was damaged in a stopped store counts until it is checked. With 2 GiB stored, status showed neither single nor unchecked copies after 0.4 s, so one try to lose a page by `single_copy_bytes` alone failed. Status had no total of `unchecked_bytes` until `3554efa` |

The crowd was wrong twice, both times without farfence. The kernel's copy to a pipe seems to tear words that are being filled. And a child can lack writes made during the `fork` to a pinned page, probably because Linux copies that early.
It now allows just those, and then passed 277 native runs of a second. In a run that lost pages on purpose, one crowd ended on a `SIGBUS` outside its recorded accesses, probably in libc's heap.

## Not covered

Stalls on idle cores, hit rates, quotas' moves, and the promises between users. A striped process's own reservation. Processes over 2 GiB, and so wider bands, several groups by size, and a long time unchecked.
Real networks and marks, Linux 6.12, cgroups, forged pages, and a donor with many readers for services.
