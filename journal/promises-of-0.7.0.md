# The promises, checked for 0.7.0

A model that had written none of the features made this check, on one machine over loopback, mostly at a load of 50 to 300 on 32 cores. A reboot is a kill and a deleted store. The three fixes below are the checker's own work.

No page was lost outside what the manual allows, no read was wrong, and no reservation fell short.

## How it was checked

The recorder and its judge share no code with the project, and are not in it. The recorder is an ordinary program that writes down every access, memory call, fork and refusal. The judge replays that against a model of private memory, following forks.

For this release the recorder also holds pages in pipes, pins them with io_uring, rewrites them with the same or with earlier contents, reads memory that was never written, and makes queries that a look can run ahead in.
Each run got `--look-ahead`, `--skip-unchanged`, `--wait move`, `--slowdown`, `--commit touch`, `--copies 3`, `--compress` and a container in a memory cgroup at random, each three times in ten or more.

Up to three faults overlapped. Nodes were killed, paused, cut off, slowed, moved, damaged, set back and destroyed, singly and by the rack. Daemons were killed, hung and reloaded beside their successors, also in the middle of a takeover. Operators drained, resized, raised reservations and changed keys, and jobs stood in line for room.

**The judge catches what it should.** Before each run outside a guest it must name twelve planted errors, among them a stale page, a page of zeros, a wrong word in a query and a held page that has moved.
In one run all donors but one were really destroyed. It reported 17,443 accesses that raised `SIGBUS`, and failed.

## What was recorded

| Record | Runs | Reads | Writes | Forks | Faults |
|---|--:|--:|--:|--:|---|
| The shipped defaults, with only sizes and classes given | 10 | 52.8 million | 25.1 million | 4,354 | 572, with 153 takeovers or bursts of them, and 99 losses of a store |
| The new features together | 45 | 237.7 million | 82.9 million | 22,632 | 3,243, with 1,247 and 518 |
| Of those two, on the last source (52e94353) | 8 | 23.4 million | 10.6 million | 2,018 | 561, with 196 and 100 |
| Losses beyond the promise, on purpose | 4 | 30.2 million | 10.2 million | 1,996 | 452, with 189 and 202 |
| In an emulated guest with swap: three on Linux 6.12, one on 6.18 | 4 | 0.2 million | 46,000 | 47 | 131, and 150,000 pages swapped out |
| The project's `soak.py` twice, and both mixed tests on three seeds | 8 | 9.8 million | 8.1 million | 5,060 | Their own |

## Verdicts

| Promise | Evidence | Verdict |
|---|---|---|
| One donor's or one rack's loss loses no data | No `SIGBUS` in 617 losses | Held |
| Two donors' loss takes pages only from runs that `at-risk` names, and none from one with three copies | One run on eleven donors lost pages, all from such runs | Held |
| A process reads its latest write, and a child its parent's at the fork | No wrong read. Pages that were lost on purpose raised `SIGBUS`, and every other was right | Held |
| A page that the kernel holds stays the program's | 540,000 holds by a pipe, and pinned reads beside them | Held |
| Looks, skipped write-backs, pages of zeros, warming and grants by the range change no answer | The same records, with processes of about 16 GiB of sparse memory | Held |
| A reservation is kept | 1.05 million counts of resident pages by `mincore`, also in a cgroup smaller than the program. A count that took over 1 ms was not judged | Held |
| Memory is refused, never silently lost | 4,526 refusals, all of which the judge allowed. Under several faults at once it is lenient | Held, but see the next two |
| A pause of the host daemon only costs time | [It could get a fork or an allocation refused](bugs/pause-uses-up-a-calls-patience.md) | **Broken, and fixed** |
| A refusal names its cause | [A fork whose repair lacked room blamed the network](bugs/pause-uses-up-a-calls-patience.md) | **Broken, and fixed** |
| Jobs get room in the order of their arrival | [A pause let a small one pass](bugs/pause-upsets-the-line-for-room.md) | **Broken, and fixed** |
| The successor takes over from a daemon that dies, hangs or is reloaded | 1,400 times or bursts. No program ended for it, but for one child of `fork` that was killed with a message, which the manual allows | Held |
| Two copies within ten minutes, while faults are served | Every run came back to two copies within 90 s of its last fault. The stores were small | Held |
| One bad donor stalls no access for a second | Judged in two light runs with one fault at a time. The longest wait was 0.49 s | Held there |

The soaks found none of the three bugs. They came from reading the code beside each fault, and were then staged.

## What failed, and why

| Failure | Cause |
|---|---|
| Three early runs, which are not counted above, and one later: a pipe missed a write | The recorder's. It held pages that a fork had shared, or that were never written, and Linux does the same with those. It now writes such a page first |
| Two runs never became calm | The judge's. Status rightly showed `GOAL_MISSED` for a goal under a small `--limit` |
| Two runs: counters fell | The judge's. Those runs' children call `exec`, which starts them again |
| One run of losses on purpose: a container ended with status 135, and a child with the recorder's status for `SIGBUS` | The judge did not know either for a lost page |
| `soak.py`, five runs of five at a load of 200 to 300 | The recorder that calls `mremap` made under 1,000 steps in a minute. It is slow and not stuck: at a load of 100 its slowest thread made about 45 a second. One of those runs passed on quiet cores with the same seed. Whether 0.6.1 is quicker was not measured |
| `test_soak_with_changes`, once | Pytest's limit of 300 s came during its last check. The same seed then passed in 268 s |
| One guest: calls took up to a minute | The emulator lacked cores. Every read was right |
| The guest on 6.18: the daemon was killed as hung twice | Probably the same, since a guest cannot see that it lacks a core. The successor took over |
| One more guest gave no verdict | The emulator crashed while the kernel patched itself for `perf_event_open`. Keeping such counters open avoided that afterwards |

The test of [an open bug](bugs/forking-child-keeps-shared-pages.md) had never shown it. Its replacement does every time.

## Not covered

- Real networks, large stores, and more than eleven donors or two hosts. So the ten minutes were not tried at size.
- Hit rates, the moves of quotas, whether a goal is met, encryption, forged pages and upgrades.
- The library's own calls, except in the project's soaks. Real programs, Docker, podman and Kubernetes.
- Reservations beside swap, which are [known to fall short](bugs/swap-takes-the-reservation.md). The guests made few accesses.
- Two threads that write the same word, and a read from NFS, for which a pipe stands in.
- The judge looked in the daemons' logs for crashes, which a successor hides, only from about the thirtieth run on. It found none.
