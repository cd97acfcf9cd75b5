# A check of the promises of 0.6.0

By a model that had written none of the product, on builds from `ba129a82` to `59312b83`. It extended [the last check's](check-0.6-copies-and-room.md) scripts, which are not in the project.
Real daemons ran on one machine of 32 cores, at a load of 10 to 240. A death was a kill with the store removed, and a cut was an nftables rule.

It found no wrong byte, no hang, and no loss that the guarantees forbid. On `59312b83`, 58 of 59 runs held, and the other had one slow `mremap`.

## The promises

Programs recorded every access and memory call while nodes were killed, paused, cut off, slowed, drained, damaged, set back and destroyed. A checker then replayed the record against a model.

| Promise | How it was judged |
|---|---|
| One domain's loss loses nothing, nor does another once status allows it | No `SIGBUS`, with each loss made as soon as status allowed. Also with an idle host on 32 donors, of which status has it ask only some |
| Three copies outlive any two domains | The same, with two donors destroyed together |
| Only the runs that `at-risk` names lose pages | Its two donors were destroyed, and every run read all its pages |
| A process reads its latest write, and a child its parent's at the `fork` | Every access, with `touch`, compression and copies drawn at random. Also with up to 256 threads on the same pages |
| Late attaching changes no byte | Small processes began by `fork`, `exec`, `system` and `env -i`. They attached by `brk`, `realloc`, `mmap`, `mremap`, a thread or executable memory, also while the daemon was away |
| Unmodified programs compute the same results | Every reply of Redis and memcached. A native Redis loaded the snapshots. A script of `sort`, Python, Perl, `xz` and SQLite had to print what it does natively |
| A reservation is kept | Services counted their own resident pages every 10 ms, and might never fall short |
| Scans take no service's pages, and quotas do not swing | Among 48 processes on 256 MiB, 32 services counted their hits with `mincore`. The worst had 96.2% beside eight scans, eight thrashing jobs and a death, against 96.3% alone. No quota turned back by a quarter in 21 s |
| Memory is refused, never lost, and room returns | Only `ENOMEM`, or `SIGBUS` after its wait with `touch`. No refusal within reserved room, and no copy left at the end |
| Two copies again, with or without the host | Within 40 s of the last fault, and through three losses in turn while hosts were away |
| No stall of a second beside one fault | Every access, but never on idle cores |
| Releases work together, and the key rotates under load | Each start of a node, run or command drew this release or a made-up later one. Some runs also rotated the key |
| [A fleet of 0.5.0 can move](../docs/upgrading.md#from-050), and move back | The manual's steps, with recorded programs in both fleets. Each refusal that it names came |
| Stores of 0.5.0 open whole | Twelve stores with clones and rescues, each killed 17 to 29 times as it migrated. An independent reader compared every page, and the new donors then repaired a death |

## Faults that it catches

| Planted | Reported |
|---|---|
| In the program: a stale, lost, torn or unreadable page | Before every run of the recorders under random faults, or it stops |
| In the product: one wrong bit in one fetched page of 5,000 | 25 to 40 wrong reads in each of four runs of 5 s |
| In the product: [paused threads](pauses.md) are never woken | All five programs hung |

Pauses may not occur on a busy machine. So that build, and eight runs without its fault, were made to pause for most orders of two moves or more. Nothing was planted for the checks of real programs, hit rates, status or `at-risk`.

## Counts

211 runs, most with 20 to 50 s of faults, had 259 million reads, 122 million writes, 1.3 million discards, 249,000 calls of `mremap` and 55,000 forks.
Six million accesses overlapped another thread's write to the page. Redis and memcached answered 2.7 million requests, and 94 snapshots and 58 scripts were compared.

Host daemons were killed over 1,800 times. A donor or domain was destroyed, damaged or set back 1,031 times, and two donors at once 225 times.

As the manual allows, 18 children were killed for their parents' room on donors that were filled on purpose, and five first writes got `SIGBUS` there or after a minute with no donor in reach. All other `SIGBUS` came in four runs whose losses did not wait for repair.

## The ten runs that failed

| Runs | Failure | State |
|--:|---|---|
| 2 | With `touch` on a full fleet, one donor's pause killed a child | Known. It held in all three runs from `6dc40897` on |
| 1 | With groups, `mremap` got `ENOMEM` in a fleet with room | Known. Not seen after `7f515e07` |
| 3 | With no fault, one `fork` in about 300 took 1.2 to 1.5 s, on 20 donors of 400 MiB | **Open.** It probably waits for copies to move. Four such runs had none |
| 1 | With no fault, a child's `mremap` took 1.6 s, in the run's first seconds and at a load of 156 | Not traced |
| 1 | With no fault, one status showed `THIRD_COPY_MISSING`, at a load of 165 | Not traced |
| 1 | Three `ENOMEM`s, 1.5 s after a donor's return. Status showed the fleet 66 to 68% full, and jobs may fill 72% | Probably true refusals, since use swung by over a tenth of the fleet between two looks. Not proved |
| 1 | A `fork` was refused in each fleet as it moved from 0.5.0 | The script's mistake: three of its donors were too small for its programs. They were enlarged |

## The child that was killed during two deaths

The last check left this untraced. Two donors were destroyed together, and the host daemon was killed inside a `fork`. The next daemon refused the child's new snapshot 2 ms after it had called pages lost, and 0.25 s after its start, with all donors up.

By reading, only one path refuses so soon with that cause. A lost page was still mapped in the parent, and the child might have lacked it. So the kill is meant, and follows only a real loss.
Its message blamed unreachable donors, which `71a4aa50` corrects. It did not happen again.

## Changes to existing tests

Every change from `b4d6f481` on was read, apart from the insides of the fleet model and of the scripts for separate machines. No test was deleted, and none has a weaker assertion.

| Test | Verdict |
|---|---|
| The simulator's double deaths | Stricter. It no longer waits out a pause on full donors |
| Small workers in a cgroup | Stricter. It is no longer expected to fail |
| `test_advice.py`, `test_waits.py`, `SiteList` and the guest's service | Stricter, by further assertions |
| `test_scale.py` | The same limits and loads. The model beneath it now has processor costs, in place of 6 µs of latency |
| `test_a_parent_waits_out_a_donors_absence…` | As strict. Only its set-up changed: it forks again until the child shares an extent, and fails if none does |
| All others | As strict. They gain cases, or follow a new name or signature |

## Not covered

Stalls on idle cores, latency, cgroups, forged pages, and the promises between users. Processes over 1 GiB, real networks, Linux 6.12, and stores older than 0.5.0.
The later release is made up. Refusals during overlapping faults are allowed, unless the room was reserved.
