# The final check

Each check was made by a model that had written none of the product. The main one ran from `15b0781` to `7d8134a`, and others
wrote its fixes. It was [repeated on `3e830a0`](#the-repeat-on-3e830a0), which found two defects, and
[on `c606c2a`](#the-repeat-on-c606c2a), which has their fixes. There nothing failed. The later sections are of 0.2.0 and [0.3.0](#the-check-of-030).
No recorded client of the unaltered product had a wrong read, an undue `SIGBUS` or a sample below a reservation.

## What was promised, and what no test checked

The promises are in [guarantees.md](../docs/guarantees.md) and [fault-check.md](fault-check.md).

| Gap | Now |
|---|---|
| Overlapping faults ran on one fleet only: equal, roomy donors and a fast link | `soak.py` has seven: also slow links, 1,500-byte packets, unequal donors and domains, two nearly full, and small caches |
| A read's reply is no longer covered by the transport's tag, yet no real packet was ever altered | The soak garbles datagrams. It also drains donors, stops programs, and leaves a donor dead until repair ends |
| A full tmpfs, under a donor or under the host's state | `stores/test_full_tmpfs.py`. Both tests failed at first |
| A fork with one donor left must fail, not hang | A test in `calls/test_forks.py` |
| A fork or a repair of gigabytes; keepers' threads under signals | Run by hand, below |

## What was run

On eight cores of a busy machine, mostly with three suites at once, at a load of up to 250.

| Run | Result |
|---|---|
| The soak, 62 runs of 40 or 100 s on nine fresh seeds | 348 million accesses, 25,956 forks, 506,495 samples of reservations. Two copies within 18 s. Three early runs had forks refused; the last 35 all pass |
| `scripts/test faults`, 12 times | Two failures of one test, besides the new ones before their fixes; see below |
| `scripts/test system`, four times | All pass |
| Simulator: 20,000 seeds from 779341620 at the first commit, 10,000 from 265975228 at `4d6aa55`, 10,000 from 565082816 at the last | **One failed,** see below. Nine needed a dead donor replaced, as the guarantees allow |
| `plant_bugs.py` | All eight caught, by 339, 67, 23, 18, 494, 100, 39 and 6 of 500 seeds |
| Bugs planted for the fault tests: a short preview, `mremap` not telling the daemon, a page read from the outbox taken for clean | All caught, as wrong reads |
| A forking program of 3 GiB; a donor killed, the host daemon restarted, another donor emptied | 35 forks, the longest 7.1 s. Two copies of 3 GiB after 5.4 s |
| Three threads with keepers on the same pages, one under constant signals, with and without host restarts | No lost wake-up in 80 s. The longest access took 37 ms |

## What was found

| Found | Cause | State |
|---|---|---|
| The host daemon died of `SIGBUS` when its `state-dir` was full | Page tables were sparse files, first touched after the commitment had been granted | Fixed in `3f8f598`, and tried again with forks, rubbish in channels and restarts |
| Writes waited on a donor's full tmpfs, while status said `OK` | The donor still answered heartbeats | `3f8f598` shows `HOST_BLOCKED`. The writes still wait, even if other donors have room |
| `fork` failed with two healthy donors and room to spare: 3 of 18 runs of `test_donors_restart_at_random_moments`, and probably one soak | It gave up when repair stood still for 4 s, as it does while an extent's donors take turns restarting | Fixed in `3f8f598`: none of 48 under the same load |
| That test failed once more, and so did two soaks | The tests. Two donors were down at once, or one drained, and the rest rightly lacked room. Inferred from the logs, and staged for the test: 3 of 3 with donors of 512 MiB, none of 6 with 768 | Their donors are larger. Neither admits a refused fork |
| One write in a reading scan had all the rest written back: 61,787 pages, not 14 | A stream never stopped counting as a writer | Fixed in `a806e3c`: 1,298 pages |
| `test_a_bad_copy_that_a_read_finds_is_mended` failed 3 of 96 runs | The same. Its sweep took up the fill's stream, and dirty pages need no mending | A clean recorder now outwaits that stream: none of 160 |
| Seed 565086534 ends with one extent short of a copy, even after the dead donor is replaced | All three donors, of 5, 7 and 6 extents, had been destroyed, and another host then took the room. One move would make a place, but rebalancing ignores a gap of three extents | Fixed in `51579b0`. The seed passes with it, and fails without |

## Edits to tests that already existed

Every edit since `3ec3aa4` was read. Those not listed only add cases, or follow a change of name or signature.

| Edit | Verdict |
|---|---|
| The fork test's second donor restarts empty, where it had stayed dead (`685a0f0`) | **Loosened,** though with reason: two donors cannot hold 552 MiB twice. The old form passed 24 of 24 here. The donor stays dead again, and another is added |
| The modelled repair bounds its worst second at 1.5x, and no longer the whole p99 (`61c0859`) | Stricter. The first bound implies the second |
| `Cluster.close` spares a reaped program's number if another process has it (`13daca2`) | Sound. It changes no check |
| The hint test looks for a page that has left (`339db94`) | As strict. It still fails if it finds none |
| The cache's simulator stops at the shipped eviction floor (`520fcf5`) | Sound |
| Simulator: a repair without room is excused only if a host granted memory without knowing every donor (`16c69e0`) | Stricter. It closes an earlier objection |
| Simulator: small discards, protections and reads from the outbox (`16c69e0`, `66b61d6`) | New cases. They change what each seed does, and the planted bugs are still caught |
| Inline calls must work, where they might have stopped loudly (`0107c54`) | Stricter. The ring cases moved, and none was lost |
| `placement_test.cpp` is gone (`3a5da0d`) | Sound. So is the code that it tested |
| `test_donors_restart_at_random_moments` has larger donors, and clean recorders wait a second | The checker's own, for the findings above. The first no longer forks near a donor's ceiling; `calls/test_forks.py` and the soak do |
| The inline `exec` keeps its signal action in the heap (`b08e096`) | **Narrowed.** The old form now dies of `SIGSYS`. Accepted: that is loud where an ignored handler was silent, and the manual lists it |

## The repeat on 3e830a0

At a load of up to 400, on cores shared between the suites.

| Run | Result |
|---|---|
| The soak: seeds 688045431, 685699452 and 31058623 on all seven fleets, 100 s each | All 21 pass |
| `scripts/test faults`, four times, mostly beside the soak | All pass |
| Simulator: 20,000 seeds from 300784987, and 20,000 from 475243130 | **Three failed,** see below |
| `plant_bugs.py` | All eight caught, by 354, 74, 20, 12, 495, 107, 33 and 9 of 500 seeds |

| Found | Cause | State |
|---|---|---|
| One donor's death leaves pages with one copy for good: seeds 300802522 and 300803229. Also real donors of 1,024 and 1,024 MiB in one domain, and 256 and 256 in another: fill them, drain a small one, cancel, fill again 2 s later, and kill it. 36 MiB stayed single, and status said so | Room for repair is kept by a ceiling on each donor, but a drain or a repair takes donors past it. When the emptied donor returns, grants fill it to the ceiling too, and nothing checks the sum. With 20 s for rebalancing before the second fill, repair finished | It broke promise 5, also without `51579b0`. Fixed in `c606c2a` |
| `fork` hangs if the thread's stack is far and the host daemon restarts meanwhile: 9 of 20 runs of 25 to 100 restarts | Such a child is unexpected too, and may fault before it can find that out and exit. Since `3e830a0` that fault is never answered, and the parent waits for the child. With only that hold taken out: none of 12 | Fixed in `3f4ca74` |
| Seed 300801130 never uses the donor that replaces a forgotten one | The simulator's `forget` tells only hosts, so the donors' listing never changes. The seed passes once it tells donors too, as the command does. Real daemons found the replacement 3 times of 3 | In the simulator alone. Fixed in `ab4e761` |

| Edit to a test | Verdict |
|---|---|
| Clean recorders wait a second (`c636ca8`) | As strict, but it hid a defect of the product, which `a806e3c` fixed. Without the wait, the mending test fails 7 of 200 runs with that fix undone, and none of 200 with it. The wait stays, since two batches can still come in dirty: a later trial without it failed 1 run of 96, whose cause was not traced |
| Larger donors for random restarts (`4d6aa55`) | Sound. With two donors of 512 MiB down, one of two runs had refusals, and showed a survivor at its ceiling of 304 MiB; with 768, neither. No assertion changed |
| A scribbler may lose its own pages (`8d15228`) | Sound: promise 2 leaves them out. The loss came back in 2 of 60 runs on two cores, and in 3 of 3 with write-backs cut off before the restart. Both that a status sample caught were the scribbler's, and other habits lost nothing in 6 such runs. Any other partition's loss still fails the test |

## The repeat on c606c2a

On 28 cores shared between the suites, at a load of about 200. No run was repeated after a failure, since none failed.

| Run | Result |
|---|---|
| Simulator: [100,000 fresh seeds](simulator.md#100000-seeds), and the four that had failed | All pass |
| The soak: seeds 6067737 and 390647421 on all seven fleets, 100 s each | All 14 pass |
| `scripts/test faults`, three times, mostly beside the soak | All pass |
| `scripts/test system`, once | All pass |
| `plant_bugs.py` | All eight caught, by 349, 75, 20, 12, 495, 106, 33 and 8 of 500 seeds |
| Forks from a far stack: eight runs of 60 host restarts | None hung or failed |
| Fill, drain, cancel, fill again and kill, as above | Two copies of everything. With the old ceiling, the new test in `calls/test_admission.py` fails |
| Two empty donors added to two full ones; fill again, and kill an old one | Two copies of everything. With the old ceiling, 112 MiB were single 12 s later |

| Question | Answer |
|---|---|
| Can the lower ceiling refuse what would fit? | Yes, explicitly, and only while some donor is over its share. With those two donors added, a grant and an 8 MiB `fork` were refused at once and granted 3 s later. The old ceiling gave both at once. Accepted: that ceiling broke promise 5 there |
| Can a healthy process be taken for a stray? | Not by reading. A child becomes one only if it has no snapshot, or if its ticket is withdrawn unclaimed. It then cannot join, and its parent forks again |
| Can a stray stall the daemon? | Not by reading. Its descriptor does not block, and each pass answers at most 32 of its faults |
| Does the program notice a stray? | It gets a `SIGCHLD`, as for any attempt that fails. The stray's `SIGBUS` also leaves a core file, if those are on; one was seen |

| Edit to a test | Verdict |
|---|---|
| The simulator's `forget` tells donors too (`ab4e761`) | Sound. It makes the call that the command makes, and no check changed |
| An unexpected child must get `SIGBUS`, where it had to wait (`3f4ca74`) | As strict. Zeros or a wait still fail it, and it no longer depends on a timer |

## The check of 0.2.0

From `54fed5a`, again on `d3a0134` with the first fixes, and on `c973c00` with the rest. On 12 cores shared between the suites, at a load of about 200.

| Gap | Now |
|---|---|
| No recorder discarded as an allocator does, grew a thread's heap or started programs under faults | `calls/test_allocators.py`, `calls/test_starts.py` |
| Nothing ran a release's programs under the next one's daemons | `upgrade.py` |
| Nothing compared ordinary programs with the release | By hand: 56 stressors, ten tools and five sanitizer builds, on `203ec19` and `54fed5a` |

| Run | Result |
|---|---|
| The soak on `54fed5a`: seeds 281536765 and 1035863040, 100 s each, stopped after 11 runs | **Two failed,** see below |
| The mended soak on all seven fleets: seeds 671712378, 915795113, 1008210510 and 137422974, then 657450467 on `c973c00` | All 35 pass |
| `scripts/test faults`, eight times | **Two failures** of one test, see below |
| `scripts/test system`, five times | All pass |
| Simulator: 10,000 seeds from 875228241, 10,000 from 67853491, and 3,000 from 96096153 | All pass. Four needed a dead donor replaced |
| `upgrade.py` from `203ec19`, at the first two commits | All eight pass |
| `plant_bugs.py`, on `03aecce` | All eight caught, by 355, 80, 23, 17, 493, 118, 38 and 4 of 500 seeds |
| `fuse_server.cpp` with the test for held pages taken out | Fails three runs of three |

| Found in the product | Cause | State |
|---|---|---|
| Programs with the leak sanitizer failed at exit, and `stress-ng --vm-rw` did not run | `54fed5a` refused their `clone` | Fixed in `f9d0652` |
| Two reservations of 100 GiB no longer fitted, nor did an `mremap` from 100 to 120 | The arena was divided at 64 GiB | Fixed in `09fa69b`. The large hole is 248 GiB, so 128 and 120 still fail |
| With `mbind` forbidden a healthy program was killed for pinned pages, or hung: 5 of 40 runs | Any error meant "held", even for a blank page | Refused at attach since `56018b1`. No hang in 40 since `0e6ccac` |
| A held page was lost if the FUSE device came after the mount | The evictor looked once a second | Fixed in `0e6ccac`. Its case fails three runs of three without |
| With 19,000 descriptors and only `fusectl` mounted, the worst access took 73-80 ms, not 30 | That name passed for a FUSE mount | Fixed in `56018b1`. A real mount still costs that |
| Without a stack limit, half of a library program's children could not handle `SIGSYS` | Every lower stack passed for the parent's | Fixed by `f9d0652` |
| `/proc` stays busy; `exec` leaves a locked file open; a `sigaction` can succeed and give no old action | By design | In the manual |

| Failed in a test | Cause | State |
|---|---|---|
| A soak had one sample two pages below a reservation | Inferred: the recorder frees 24 pages at a time, and eviction stops only 32 above. In nine more runs only that recorder fell below the floor, by 19 at most, and those that free nothing never did | It is allowed its own blocks, and a new one beside it is held to its whole reservation |
| A soak on unequal donors had a `fork` refused | Room for repair, inferred from the seed's order of faults. Staged, it came back in 2 of 15 runs: at a ceiling of 7% while the fourth donor drained, and of 25% while the first was down. Twice the sizes still failed once | The fleet has other sizes, on which no pair of one down and one draining refuses. No refusal is admitted |
| A neighbour seemed to hold 38 MiB of 32 | A preempted walk counts a scan's frames twice: up to 42 MiB, while the kernel's counter never passed 31 in 4,294 readings | The test reads the counter, local memory included |
| `keep_their_own_sigsys`, one run in 2,048 by design | Overlapping stacks | It reads both addresses first, and judges every run in which they lie apart |

| Edit to a test | Verdict |
|---|---|
| An unexpected child gets `SIGKILL`, not `SIGBUS` | As strict. Zeros or a wait still fail it |
| An inline `sigaction` is tried at 4,096 offsets, on two threads | Stricter, but **loosened** in one clause: success without the old action passed anywhere. It now may at one offset |
| Half of the model's discards come from an allocator | As strict. Both kinds must give zeros |
| The preload also exports `malloc_trim` | As strict. The list is still exact |
| The simulator may preempt a fill of several pages | Stricter. A single page that is filled outside the lock is still not preempted |
| A child that shares memory gained `CLONE_VFORK` in `ending_test.cpp` (`54fed5a`) | **Narrowed,** and undone in `f9d0652` |
| The trimming case first starts glibc's allocator (`55316fc`) | Sound. Natively beside jemalloc, three first calls at once crashed 142 of 500 runs, and none with that call |
| The remover's fixture registers its staging area | Sound. It follows a split of the function |

## The repeat on 3292361

Again on `d52e145`, which has its one fix. On 20 cores shared between the suites, at a load of 200 to 440.

| Run | Result |
|---|---|
| The soak on all seven fleets: seeds 426411739 and 169572681, then 328251899 and 621869282 | All 28 pass: 213 million accesses, 17,663 forks. Two copies within 12 s |
| `scripts/test faults`, five times | All pass |
| `scripts/test system`, three times | **One timeout,** of `test_own_allocator` with jemalloc, at a load of about 440. Inferred to be the load: its twin took 76 s in all and passed, and 13 repeats took 8-23 s |
| Simulator: 10,000 seeds from 1036196830 | All pass |
| `upgrade.py` from `203ec19`, at both commits | All eight pass. A first try was cut off at 400 s, with two passed and two in their last stage |
| About 30 rows of the manual's "Not supported" and the changelog, natively and on both releases | Right, but for the last two findings |

| Found in the product | Cause | State |
|---|---|---|
| Beside a FUSE mount, a sweep with 10,000 descriptors was 13-21x slower while other mounts came and went | For 2 s after any mount, every batch listed the descriptors | Fixed in `f648166`. The listing once a second remains: the worst access took 41 ms, not 15, and at a load of 200 up to 1.8 s, not 0.3 |
| libc's `clone` that shares memory fails where `io_setup` is forbidden | `f9d0652` needs that call | In the manual |
| A reservation of 241 GiB is refused beside 9 GiB of mappings | The arena's division | In the changelog |

| Edit to a test | Verdict |
|---|---|
| The allowance for the recorder that frees (`f35d5bf`) | It hid no defect. A trial build counted mapped pages after each order, when none can be freed: none of 377,571 evictions left fewer than the floor of 544. Frees left as few as 475, and the failure came back, at 493. But one free took 69 pages, not 24, probably with those filled ahead. It was **looser** than need be, since it held at all times. It now holds only after a free, until the reservation is whole again. Its 96 pages are no proven bound |
| The unequal fleet's new sizes (`f35d5bf`) | It hid no defect: the rules for room are as released. Staged, no fork was refused in a drain alone, and 308 were once the largest donor died too. That left 512 MiB for every second copy, of which a tenth may be granted. But it was **narrowed** to 4:1. The fleet has its old shape again, at eight times the size, where the same staging refused none. The failing seed passed twice on the old sizes, so that very refusal was not seen again |
| The neighbour's bound (`e5ebc93`) | As strict. The counter of a stopped neighbour was always 0.3 MiB above the walk. Of a running one the walk read up to 49 MiB, and the counter 28. Without the reservation the counter reads 47 or more, which fails |
| One loop for random restarts (`609a915`) | The same counts, delays, seed and order of draws |

## On two cores, and the repeat on 402eb5b

We ran the fault tests six at a time on two cores, five times with this code and twice with `203ec19`, all at once. **Every run failed.** Each
test brings its own load, so daemons were starved for seconds. Two failures that we first put down to that were defects, both in the release too.

| Failure | Cause | State |
|---|---|---|
| Status showed two copies just after a donor was paused | The host waited 2 s for proof either way, and then reported what it had. Staged by stopping the host in slices: 9 of 9 | Fixed in `03014fd`. It now counts everything as single |
| A neighbour that pinned too much was not killed | Pinned pages came back 100 ms after the first refusal, so a longer pass never ended. With caches of 256 and 512 MiB it hung in 4 runs of 4 | Fixed: an order that frees nothing restarts the wait. The kills came in 6 and 9 s |
| A total lacked one donor; a host had no partitions; no page was lost where some should be | The tests. A late answer, twice, and the scrub mending one donor before the other was damaged | Mended, and judged as strict |
| 500 programs did not start in 60 s | The test held a speed target. They came steadily, with no gap over 1.8 s | We dropped the 60 s for bounds on each gap and each 20 starts, which a second reader found looser. It has all three now. With two tests at once it takes 15 s |
| pytest's 300 s, 14 times in three heavy tests; one wait for the scrub | Probably the load. Not traced | A small machine now runs as many at once as it has cores, which is **less load** than before. So these are avoided, not shown to be fixed. Two at once passed twice, in 11 minutes |

A checker who had written none of it then ran `scripts/test faults` twice, the soak with seed 1059369680 on all seven fleets, and 3,000 simulator
seeds, at a load of 100 to 390. All passed. It also found the second defect. Another repeated all three on `c04f5ee`, which has the fix, with seed 565960117. All passed.

That fix has a price. Eight threads of 1 MiB direct reads at a limit of 8 MiB read 679-706 MiB in 6 s, not 1,177-1,225, probably because pages that are no
longer pinned stay aside for longer. With more room there was no difference, and programs that pin within their overdraft now finish, where they timed out.
One run with 500 of 512 MiB pinned stalled for 14.5 s under load. It was not explained, and repeats on both builds were alike.

On six separate machines, two hosts ran SQLite in a forking Python with a fifth of its memory. One donor's machine was destroyed, one paused
and one cut off, in turn. All 16 digests were those of native runs.

## The check of 0.3.0

On `d869629`, and again on `ff13579`, which changes only the checker. Each soak had two cores' worth to itself. No defect was found in the product.

| Run | Result |
|---|---|
| The soak on all eight fleets, and its staged refusal: seeds 488000128 and 43445025, then 637075004 on `ff13579` | All 27 pass: 86 million accesses, 12,395 forks. Two copies within 14 s |
| `scripts/test faults` on ten cores, on two (570 s), and on sixteen at `ff13579` | All pass |
| 0.2.0's own fault tests on this build, two at once on two cores | All pass |
| Six at once on two cores, but with a session for each process and no larger share, as at `203ec19` | **One failed:** the false keepers' 5,000 misses took over 30 s. Inferred to be its share: staged beside many neighbours, they came steadily, in 27 s here and 34 on 0.2.0 |
| `scripts/test system`, once | All pass |
| Simulator: 10,000 seeds from 981229632, and 8,000 from 422295439 | All pass. Four needed a dead donor replaced |
| `upgrade.py` from `edaa76e` | All four pass |
| `plant_bugs.py` | All eight caught, by 348, 78, 18, 11, 492, 123, 36 and 10 of 500 seeds |
| Planted: forks refused during any drain, or any silence; a floor four pages below the reservation | All caught. `room.py` excused one refusal of 185. A fourth, eight pages evicted after a free, fired only once, and no sample saw it |
| 56 shells that `exec` without end, under 160 host restarts in all | The search for orphans killed none |

| Edit to a test | Verdict |
|---|---|
| The exact excuse after a free (`0e1a940`) | **Wrong twice.** It never applied, so a staged recorder failed 4 runs of 47. Switched on, it would have been **looser**: over 96 pages in 15-24% of samples, and up to 1,000. Since `ff13579` it applies and is capped at 96, which is stricter than 0.2.0 |
| Six tests at once on a small machine | Stricter than 0.2.0, and as at `203ec19` |
| One session for each test | No limit, load or seed changed, but **loosened** in timing: no test can crowd out another, and the daemons' nice values now count against their own test's load. The soak takes a fifth fewer samples. Accepted, given the two runs in the old form above. Five more runs of six at once in the old form [had three failures](starved-machines.md#two-tests-need-more-than-a-sixth) |
| A larger share for two tests | **Loosened:** about 65% of two cores, where they had about half in 0.2.0 and a sixth at `203ec19`. It hid nothing here, since both passed without it, once in each old form. It has since been lowered to 49%, which another reader judged stricter |
| The tight unequal fleet, with `room.py` | Stricter. The roomy fleet stays, and admits no refused fork. The excuse is generous in two ways: one sample without room is enough, and outages less than 2 s apart count as one |
| The 2 s for a returning donor (`03a45b1`) | **Loosened** after a failure, though only within that new check. The guarantees now state it |
| Torn pages are judged by the rubbish that was written | As strict. An unmended page still fails |
| Helpers and constants that moved, and a quicker count of children | The same checks. The other edits only add cases |

On five separate machines, two forking SQLite jobs gave their native digests, and 60 runs of the new mutex, futex and signal cases passed, while a donor was paused,
one cut off and one destroyed, and the host daemon killed. A first try with five times the data had matched as far as it got when it met its 380 s limit; misses there take 2 ms or more.

Two other independent readers tested the changes to the client. One made 14 findings and the other 6, among them hangs and wrongful kills that the
changes had brought. Most are fixed, and the manual lists the rest. The second also read the edits to tests outside `tests/faults`. All were as strict
or stricter but two: `inline_exec.cpp` no longer blocks `SIGSYS`, for which real Go now stands, and `robust_mutex_at` makes only process-shared mutexes.

## From earlier checks

| Finding | Why it still matters |
|---|---|
| Letting a fork use the room kept for repair (`4ef847b`) left 32 MiB with one copy after one death | It was reverted. An explicit refusal is safer than a late repair, so a fork now moves copies instead |
| A record grew and `kStateFormat` did not, so an upgraded daemon hung its programs | Nothing checks that the number rises with the layout |
| Two of the fixes for the first check's findings each brought a defect | Fixes are checked too |
| A reservation counts as short only after two short readings in a row | The kernel has no atomic count. The simulator checks each eviction exactly |
| The fence test bounds the hit rate, not p99; a kill for pinned pages shows its reason only in the log | Both were accepted, and are still so |

## Still unchecked

- The simulator has no keepers, previews, assistants, `mremap` or limit on a scan's lanes. Only real processes reach their races.
- By reading, a thread may wait for a starved keeper if a signal first wakes another thread on the same page. And a host daemon
  killed in mid-preview loses that slot for good. Both would cost only time, and neither was seen.
- No real read from NFS, Ceph, Lustre or FUSE was caught in mid-eviction. A pipe holds the pages in every case. The signs of NFS, Ceph, kernel TLS
  and ublk are tested on imitations.
- If `mbind` is forbidden and held pages become possible only after attach, a large program is killed for "pinned" pages. That was seen
  before `56018b1`, and by reading is still so.
- The simulator has no allocator, strays, door or stock.
- No test reaches the second try of a refused allocation (`2b8d61d`) on purpose, or a pass over pinned pages that is slower than its timer (`15d9bdc`).
- No test has the changelog's rows for `/sys` being busy, the 16 TiB, or thousands of threads with kept pages. Readers tried them by hand.
- A reservation's samples are often far more than 5 ms apart: in the soak on two cores the median gap was 26-47 ms, and the longest 524.
  The soak's excuse after a free was not needed in any of these runs, and its 96 pages are no proven bound.
- Tests that admit no refusal assume that a restart takes under 4 s. Under this load the slowest took about 3.
- Real packets were dropped and garbled, but not reordered or repeated: this kernel has no `netem`.
- Stall and speed targets. Repair at full size, separate machines and power loss: see [scale-runs.md](scale-runs.md).

## Repeating it

As root, on eight cores. The first line takes 40 s, the second 5 minutes, and the third about 8.

```sh
first=$((RANDOM << 15 | RANDOM)); seq $first 500 $((first + 9999)) | xargs -P8 -I@ build/tests/simulator @ 500 | grep -E '^seed|broke'
SOAK_SEEDS=$first /usr/bin/python3 -m pytest -n 4 tests/faults/soak.py
tests/sim/plant_bugs.py
```

To look for flaky tests, run `scripts/test faults` and `scripts/test system` side by side. Give each soak two cores of its own.
