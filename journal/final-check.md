# The final check

Made at commit `3cf0d5f` by a model that had written none of the product or its tests. It then wrote two small fixes and the
new tests, which that commit includes. No run of the unaltered product gave a wrong read or a `SIGBUS`. Both open findings were then
fixed, and [the check was repeated](#the-recheck) at `3ec3aa4`. Each fix brought a new defect, and one of those is open.

## What is promised, and what was unchecked

The five promises and their lesser parts are in [guarantees.md](../docs/guarantees.md) and [fault-check.md](fault-check.md).
The latest speed work could break them in ways that no fault test reached.

| Promise | Mechanism | Gap | Now |
|---|---|---|---|
| Latest write; a discarded page reads zeros | A process unmaps resident pages by itself | Not simulated. The recorder discarded only 12 MiB blocks, and never forked among small discards | Two new roles, in `test_shortcuts.py` and the mixed faults |
| A process stays within its limit | `mprotect` skips its flush by the channel's bits | No test | One, which failed |
| Latest write | Assistants, early wake-ups, write hints | The rig gave a host one polling core, which left none for an assistant | Four cores, in the latency class; assistants were seen to start |
| A child's snapshot | Scans read in batches | No test set the batch class beside `fork` | One does |
| Two copies | Rebalancing | Tested only with programs at rest and no fault in mid-move | Under writes, with the host daemon killed and either end destroyed |

Three bugs were planted in `drops.cpp` to try the new tests. Keeping a dropped page's version, and a new daemon ignoring
the list, both showed as old writes. With the daemon ignoring the process's turn, the tests had not ended after 60 s.

## What was run

On one machine of 32 cores, at a load of up to 96.

| Run | Result |
|---|---|
| `tests/faults` | 129 of 129 pass |
| `test_mixed_faults.py`, 12 fresh seeds | All pass |
| The same faults for 170 s, under four recorders, on seeds 839952759 and 344187401 | 8.9 million accesses, 2,122 forks, none of 44,344 samples below the reservation. **The second failed:** five forks were refused |
| That seed again for 100 s, four times, to find the cause | 11.9 million accesses. **One failed** in the same way |
| Simulator, 3,000 seeds from 449312818 | None broke a promise. One needed a donor replaced |
| `plant_bugs.py` | All five caught, by 338, 63, 25, 15 and 494 of 500 seeds |

## What was found

| Found | Cause | State |
|---|---|---|
| 4.3 MiB resident under a limit of 1 MiB, in a program that makes each page read-only as soon as it is written | The daemon woke the writer before it set the page's bit. `mprotect` then skipped the flush, and the dirty page could never leave | Fixed in `4daa59f` |
| The evictor confined itself only after the program had gone on, and ignored a failure to | Found by reading | Fixed in `e4f09d1` |
| `fork` gave `ENOMEM` with the fleet a third full | In the run that was examined, outages had left the donors with 308, 312, 28 and 8 MiB, and batch work may fill one to 307. A snapshot must lie on its parent's donors | `4ef847b` fixed it at the cost of promise 5 (see the recheck), and was reverted. Open, and stated in the guarantees |
| One copy for as long as a donor stayed dead (seed 449315348; donors of 12, 12 and 4 extents) | A host daemon started after the death, kept no room back for a donor that it had not heard, and granted the last extents | Fixed in `214723b`, for a donor that the host has heard before |

By reading, the first fix leaves narrow races: a write hint served during `mprotect`, and a page's two bits being set
one after the other. Each would keep one page resident until it is writable again, and lose nothing.

## Tests that their authors changed after a failure

| Change | Verdict |
|---|---|
| Simulator: a holder needs the right version too | Stricter |
| Simulator: reserved frames need not be in the allowance | Sound. Each eviction is still checked against the reservation, and a run that has filled its frames must get the rest in 100 ms |
| Simulator: a second's wait before the last commitment | Sound. The promise allows an explicit refusal, and grants must still resume |
| Simulator: a dead donor is forgotten once a page is lost | Sound. Every `SIGBUS` is still held against the stores |
| Simulator: a dead donor is replaced if repair has no room | **Too lenient.** It hides the last finding above, and perhaps others among the 54 such runs in 100,000. Left: such runs still occur |
| Two short readings in a row | Meets the promise of 100 ms, but is weaker than "no sample below". The kernel offers no atomic count, and the simulator checks each eviction exactly. The guarantees now say so |
| A kill for pinned pages is loud if the log gives the reason | Acceptable: it needs `SIGKILL`, a new line in the log and no wrong byte. The user still sees only "Killed" |
| The evictor may stay root if confined | The test only counts filters. The filter does allow just six calls, on a descriptor table of the thread's own, but with any arguments. The manual now says so |
| The fence test runs unpaced for 3 s | As strict: the seed and the bound of half a point stayed. It does not check p99 |
| The modelled repair bounds the whole p99, not the worst second, at 1.5x | **Loosened,** in a commit about something else. The worst second is 1.65x, so it would fail. It is bounded again, at the target of 2x for a repair's worst second. Other seeds have reached 3.2x |
| stress-ng `vm` does a tenth of the operations | Still verifies: memory corrupted from outside was caught at this count, and missed at a third of it |
| Mending is judged by the store; programs at rest are made clean first | Sound |
| Grants after a donor is added wait for copies to move | Weaker, and stated in the guarantees |
| A Python fetch no longer has to spare later misses | The library's `AHintBringsThePageIn` checks that |
| `check.py` takes a null `lost_bytes` as no loss shown (`37f8883`) | Sound. Status gives null only where it gave an unproven zero. A null `single_copy_bytes` counts as not repaired, which is stricter |
| The failure benchmark accepts null totals (`37f8883`) | Sound. Null ends neither the wait for single copies nor the wait for repair, and every page is still reread |

No test is skipped except for lack of privilege. Changes made before a test's first commit could be judged only from the journal.

## The recheck

Made at `3ec3aa4` by another model that had written none of the product. The suites ran side by side, once each.

| Run | Result |
|---|---|
| `tests/faults` | 129 of 129 pass |
| The mixed faults for 100 s on seed 344187401, four times | All pass: 13.9 million accesses, 5,843 forks, no refusal, wrong read or `SIGBUS`. The script was written anew, so its fourth recorder may differ, and it sampled no reservation |
| Simulator, the 3,000 seeds from 449312818 | None broke a promise, and none needed a donor replaced. Seed 449315348 still needs one on the older build |
| Simulator, 18,000 fresh seeds from 950760019 | None broke a promise. Five needed a donor replaced, none of them in the first 3,000 |
| A fork of 236 MiB that lies on two of four donors of 512 MiB | Refused by the older build, granted now |

Four passes prove little about a failure that came in two runs of six. The last row is the better evidence.

Three of the five seeds were looked at: 950763411, 950764576 and 950765845. Each needs the replacement on the older build
too. In two, another donor also restarted empty. The first has one death and some drains, and its cause was not traced.

| Found | Cause | State |
|---|---|---|
| **After a fork, one donor's death left 32 MiB with one copy** until the program ended, in two runs of two. Status said `SINGLE_COPY`, and nothing was lost | `4ef847b` lets a fork use the room kept for repair. Four donors of 512 MiB held 252, 252, 64 and 64, and after the fork 504, 504, 64 and 64. The third died before copies had moved. Its pages' other copies were on the fourth, so only the two full donors could take them | Closed by reverting `4ef847b`: an explicit refusal is safer than a late repair |
| **A program hung when its host daemon was upgraded** from `3cf0d5f`, with no error, for the 30 s that it was watched. Restarting the older daemon instead passed | `214723b` made `DonorRecord` larger and left `kStateFormat` at 1, so the older record is misread instead of refused. Only state from a build before that commit is affected | Fixed in `700d705`. The new daemon refuses and names both formats, and the older one can then take over again |

Both were found by reading the fixes and then staged by hand. The suite has no test for either, and none for the
remembered size of a donor.

`8ba7a8e` then took up the two `mprotect` races named above ([overheads.md](overheads.md#a-late-report-of-a-write)). There,
`tests/faults` passed 129 of 129, and none of 1,000 fresh seeds from 830985815 broke a promise or needed a donor replaced.
The long runs were not repeated on it, nor was its own measurement.

## Still unchecked

- The simulator has no model of drops or assistants, so only real processes, by chance, reach their races.
- Stall and speed targets. With faults overlapping, the longest read here took 1.5 s, which may include a host daemon's absence.
- Repair at full size, separate machines and real power loss: see [scale.md](../docs/scale.md) for what was run elsewhere.
- A full tmpfs under load, and `fork` of a process of many GiB.
