# The check of 0.4.0

A model that had written none of the product made this check, while the last changes were still landing. So each run names its commit.
No recorder had a wrong read, a `SIGBUS` or a sample below its reservation. The earlier checks are in [final-check.md](final-check.md).

## What is promised

| Promise | What the record must show |
|---|---|
| 1. One donor's loss loses nothing | No `SIGBUS` and no lost bytes, with donors destroyed one at a time |
| 2. A process reads its latest write | Each access sees what the last one left, also in a child of `fork`, and after a discard, a move or a hint |
| 3. A reservation is kept, by its owner | The kernel's count never falls below it, while the owner forks too |
| 4. Memory is refused, never lost | Each refusal has a cause that the faults explain, and no donor grants past its capacity |
| 5. Two copies within ten minutes | Status returns to two copies, and donors make them while the host daemon is away |
| A donor that half works stalls no access for a second, and is named | The longest access, and the problems in status |
| Status is not OK while something has waited five seconds | `LONG_WAIT` |
| A program computes the same in a run, however its threads wait | Native output under `--wait spin` |

The library's contract has its own cases, which we read and did not run again. We did not try the upgrade from 0.3.0.

No test overlapped the pools, spinning threads, ailing donors and rescues, so `tests/faults/soak_services.py` now does. It has eleven
recorders on one daemon, and fails unless the daemon really had counters on their threads.

## What it found

| Finding | Outcome |
|---|---|
| With rates found from delay (`28c6189`), writers on separate machines stood still for 12-14 s with no fault. Five hosts of six had not filled their memory after 60 s. With that commit undone they took 5-17 s | Fixed by `d67b5e1`: 5-15 s |
| Under `--wait spin`, a program whose own signal stack had 2,048 bytes died of `SIGSEGV` | Fixed by `8999a99` |
| Under `--wait spin`, `sigtimedwait` in a handler that blocks everything returns `SIGSYS`, if the handler has missed | **Stays.** programs.md says so |
| At a load of 200, trials called every donor deaf, and `fork` and `malloc` were refused for lack of replicas. Two runs of three | `9c056aa` waits instead. We did not have that load again |
| Simulator seed 7103602: a donor died while short of memory, and a host then refused everything | Fixed by `abb227b`, which its author tested |
| `evictions.py` took its last count of a process that was ending. That failed two soaks, and 4 short runs of 29 | The test's fault. Mended: none of 68 |
| `plant_bugs.py`: one edit no longer compiled, and no seed caught another | The edit is mended, and `d52e7c7` reaches the other case |
| At a load of 200, one wait for a rescue ran out after 60 s | **Not traced.** It wanted two copies that are alike, which is more than is promised. It now asks for two holders of each page, and the eleven later runs passed |
| The soak's `unequal_and_roomy` fleet did not start on a machine of 16 GiB | Inferred: a donor now refuses to lend 32 GiB there. The fleet passed on a larger machine |

## What was run

The shared machine had 32 cores and a load of 60-250. The others had four cores each, and nothing else to do.

| Run | Commit | Result |
|---|---|---|
| `soak.py`, 100 s a fleet, shared machine | `983d4a5` | 8 of 10 passed, and two failed by the tracer. 22.6 million accesses |
| `soak.py`, 70 s a fleet | `abb7749` | 8 of 9 passed, and one did not start. 30.6 million accesses |
| `soak_services.py`, three seeds, shared machine | `983d4a5` | One passed. The other two are above |
| `soak_services.py`, ten seeds of 60 s | `a3d7628` without `28c6189` | All passed. 8.7 million accesses, with counters in 99% of looks or more |
| `soak_services.py`, one seed of 70 s | `abb7749` | Passed |
| The starved form, in twenty parts of two cores each | `390e674` | 175 of 176 passed. We stopped the thousand neighbours' test after 145 s, to use its machine. jemalloc was missing there, so its cases ran on glibc's allocator |
| The real programs, and the Go, stray and whole-program tests, all with `--wait spin` | `983d4a5` | 72 passed. Each real program had a counter; the JVM had 10 and fio 17 |
| The two mending tests and the restart that copies nothing, eight times | `abb7749` | 24 passed |
| Simulator, 10,000 new seeds | `983d4a5` | One failed, as above |
| Simulator, 6,000 new seeds | `abb7749` | None failed |
| `plant_bugs.py` | Seven at `983d4a5`, one at `8095537`, two at `2b04092` | All ten were caught, four of them by only 3 to 11 seeds of 500 |

## On ten machines

Six hosts and four donors had four virtual cores each, joined by tunnels with round trips of 2-7 ms, and `link` was not set. Four hosts had sixteen recorders, which
filled their cores, and two had three. The tunnels use the machines' own cores, so the times compare only with each other. Each of two runs lasted 240 s.
The first was of `a3d7628` without `28c6189`, and the second of `abb7749`.

They had 33.5 and 30.6 million accesses, with **none wrong, lost or refused.** Outside their absences, the host daemons had counters on spinning threads in about 98% of looks.

A worst second is the accesses begun in it, over the median before the faults. Each cell has the first run and then the second.

| Fault | Worst second, fleet | Worst second, one host | Services' worst p99 in a second, ms | Longest access, s |
|---|--:|--:|--:|--:|
| None | 92%, 91% | 76%, 56% | 37, 25 | 0.10, 0.40 |
| A donor is destroyed | 84%, 84% | 32%, 38% | 57, 36 | 0.31, 0.49 |
| One is slowed to 20 Mbit/s for 20 s | 85%, 76% | 18%, 30% | 56, 27 | 0.81, 0.48 |
| One is cut off for 20 s | 87%, 82% | 50%, 30% | 34, 24 | 0.13, 0.46 |
| All four restart, 5 s apart | 101%, 86% | 67%, 45% | 38, 26 | 0.18, 0.43 |
| Two host daemons are killed and started at once. The last column is of those hosts, and the rest of the others | 102%, 92% | 71%, 44% | 29, 21 | 0.11, 0.37 |
| Two host daemons are away for 48 s, and two donors are destroyed 40 s apart. The other hosts | 91%, 82% | 65%, 36% | 66, 28 | 0.44, 0.43 |

Programs on the absent hosts waited those 48 s, and lost nothing. The longest spell with single copies was 68 s, around that absence.
Status showed `DONOR_AILING` while the donor was slow. In the first run it also did so at times when no donor had been slowed.

The second run has better tails for services, and longer stalls for the rest: on a full host the longest access of a typical second rose from 0.07 to 0.21 s.
Its longest `fork` took 10 s, where the first run's took 1.8, and status showed `LONG_WAIT` for it. That was not traced. There is one run of each.

## The fault tests that had been loosened

| Excuse | Verdict |
|---|---|
| Recorders that fork were not sampled | **Confirmed.** Those that fork or start programs are. Those that also discard or protect their pages still are not |
| 96 pages after a free | **Confirmed.** Each eviction is counted with no excuse, and a test shows that the count can fail. Only the soak and one test use it, and the tracer slows the evictor that it holds |
| The sleep of 1.1 s | **Confirmed.** It is gone, and the cause has a fix and a unit test. Our 24 runs are too few to show a failure of 1 in 96 |
| Pages pulled in mending, and the bounds on a grant | **Confirmed.** Both are as they were, and so is the fleet with the wide domain. The wait for copies to move to a new donor stays, as the guarantees allow |
| Larger donors, and 2 s for one that returns | **Confirmed, with one remainder.** The sizes and 1 s are back, and a down donor is asked first. But four of the soak's fleets now admit a refused `fork` where `room.py` finds no room, and at first they admitted none. The roomy fleet admits none |
| A session for each test, and a larger share | **Confirmed.** The starved form has neither, and judges every record as usual. CI keeps both |

## The other edits to tests

We read those from `f85139e` to `2b04092`, except for some of the fleet model's plumbing.

| Edit | Verdict |
|---|---|
| The simulator admits a refusal if the hosts have *placed* enough copies, and not only if donors hold them | **Slightly looser.** It trusts the hosts' own count. It still found seed 7103602 |
| The simulator has new scenarios and long absences | Stricter in kind. But they take about a third of the roomy seeds from mixed faults, and a sixth of the daemon's kills |
| The simulator counts rescues as holders, with two donors damaged | As strict. They never stand in for a host's own two copies |
| The simulator judges an owner that has forked; the ledger's test wants the whole reservation behind a wrapper | Stricter. The old case of a child's share now runs with the flag that keeps that behaviour |
| `donors/test_ailing.py` no longer asks what a long wait is for | **Looser,** after a failure that was not traced. The test is new in this release, and still requires the wait to be reported |
| Library recorders that fork, seal or make memory calls, and the linked behaviour cases, run under `--heap local` | As strict for that form. **The library alone is tested for less,** since it promises less |
| Deleted: the inline forks' warden, `SIGSYS` by address, the fixed executable, earlier rings, the comparison of descriptor tables | Mechanisms that are gone. The general cases of `fork`, discards and far stacks moved, and kept their assertions |
| Deleted: two tests that a program runs without `mbind` | **A behaviour that is gone.** Such a program is now refused, which a test checks and the changelog says |
| Deleted: the keepers' priority, and the lanes of a scan. The sandbox case and the meddler lose their keepers | Mechanisms that are gone |
| Raw calls from generated code, a second libc, a Go child, and children's own `SIGSYS` must now succeed | Stricter |
| A host starts without `process_madvise`; many holes may take many mappings on a kernel without guard marks | A requirement that is gone. As strict on newer kernels |
| mimalloc reserves 64 MiB; fio's threads are separate jobs; stress-ng may print `failed: 0`; Python's warning at `fork` is silenced | As strict, for newer versions of those programs. mimalloc 3's default of 1 GiB is not tested |
| A crowded host's metadata counts whole shared files | Stricter |
| The cache model leaves untouched zeros unsent; the fleet model uses the shipped windows | As strict, and nearer to the product |
| The sample configuration and the largest spaces are `unbacked`; changed messages, exports, signatures and names; `forget` by identity | As strict |

## The release candidate

Another model that had written none of the product checked `02d7282` against the same promises, and then `31ff02a` more briefly.
No recorder had a wrong read, a `SIGBUS` or a sample below its reservation. On the ten machines, nothing was refused.
Three things remain at `31ff02a`: forks of up to 13 s on full hosts, stalls of just over a second beside an ailing donor, and one simulator seed.

### Ten machines, at `02d7282`

The machines, load and faults were as above. One full host lost 35-45% of its processor time to the hypervisor, and it took 26-70 s to fill its memory where the others took 4-18 s.
The first run left `link` unset, and the second set it to 2 Gbit/s on every node. They had 27.9 and 27.7 million accesses, and 3,341 and 3,485 forks.

| Fault | Worst second, fleet | Worst second, one host | Services' worst p99 in a second, ms | Longest access, s |
|---|--:|--:|--:|--:|
| None | 90%, 92% | 52%, 83% | 75, 43 | 0.43, 0.26 |
| A donor is destroyed | 74%, 80% | 18%, 35% | 74, 59 | 0.44, 0.42 |
| One is slowed to 20 Mbit/s for 20 s | 78%, 71% | 27%, 32% | 52, 50 | 0.42, 0.55 |
| One is cut off for 20 s | 73%, 74% | 21%, 29% | 84, 47 | 0.42, 0.45 |
| All four restart, 5 s apart | 84%, 75% | 42%, 56% | 61, 44 | 0.41, 0.29 |
| Two host daemons are killed and started at once. The last column is of those hosts | 99%, 87% | 71%, 50% | 48, 48 | 0.19, 0.19 |
| Two host daemons are away for 48 s, and two donors are destroyed 40 s apart. The other hosts | 87%, 75% | 33%, 37% | 71, 125 | 0.43, 0.43 |

The longest spell with single copies was 80 s. In the first run, a second donor was cut off while the slow host still called the first one ailing.

**The long `fork` recurred, and setting `link` did not help.** Each full host had one of 8-14 s in each run, where the median took 0.02-0.17 s.
Status always named the same batch program, which had no single copies and was writing back only 10-30 pages a second. A `fork` waits for those writes.
We inferred the cause from the code. The link's queues can stay 200 ms in debt, and a batch program then sends one message of four pages in each 200 ms.
In 100 s with no fault, that program's longest `fork` on each full host took 1.4, 1.8, 5.5 and 12.6 s. Its twin in the latency class took 0.3, 0.1, 0.6 and 1.1 s.

### Other runs, at `02d7282`

These had machines of eight cores and 32 GiB to themselves.

| Run | Result |
|---|---|
| `soak.py`, 100 s a fleet | 9 of 10 passed. `unequal_and_roomy` did not start, since a donor refuses to lend 32 GiB there |
| `soak_services.py`, six seeds of 100 s | All passed |
| Simulator, 16,000 new seeds | None failed |
| The starved form, in twenty parts of two cores each, without jemalloc | **171 of 177 passed** |

We ran those six tests again to see how often they fail, and counted the runs that had ended after about three minutes. With cores to spare they passed 31 of 31.

| Failure when starved | Recurred | Verdict |
|---|---|---|
| A slow donor, and a firewalled one, stalled an access for 1.1-2.4 s | 5 of 10 | **The limit of one second is missed** when six fleets share two cores. Not traced |
| An allocation was refused while every donor was firewalled | 7 of 7 | The test asks for a spell of 5 s, and a write stalled for 9 s. A host waits about 6 s, and then refuses loudly, as promise 4 allows |
| A repair was over before the test's second fault | 4 of 8 | The test missed its case |
| `drain` said that there was no donor named `donor0`, and listed only addresses | 1 of 5 | Inferred: no donor answered in time. The message gives the wrong cause |
| A program's `fork` was rightly refused with one donor left, and the program had not ended 60 s later | 0 of 8 | Inferred: it had to write a page back, which waits for a second donor |

Status can overstate `longest_wait_seconds` by half a second, because it counts from its last look even if faults were served since.

### After two changes, at `31ff02a`

`31ff02a` leaves the batch class a tenth of the link and of each credit, and `304bf4a` asks more of a witness. The ten machines ran for 130 s with `link` unset.
The faults were shorter, no daemon stayed away, and one donor also had its bulk port firewalled for 15 s.

| Run | Result |
|---|---|
| Ten machines | 14.9 million accesses, with none wrong, lost or refused |
| Its forks | **The long `fork` is not fixed.** The batch program's longest on each full host took 5.4, 6.6, 11.2 and 12.0 s. On the slow host, a service's took 12.6 s while a donor was slowed |
| Its firewalled donor | **Writes on two hosts stalled for 1.1 and 1.2 s,** where the guarantees allow less than one. The run's longest allocation took 1.4 s. Status named the donor within a second |
| Simulator, 16,000 new seeds | **Seed 9253193 fails, and was not traced.** Of donors of 10, 12 and 4 extents, the largest dies just after its memory is taken. One extent then stays single for lack of room, and two writes wait |
| `soak.py` on two fleets and `soak_services.py` on two seeds, 60 s each | All passed |
| `donors/test_ailing.py`, three times | All passed |
| The three tests of ailing donors that failed when starved, twice each | Four of six failed, as before |

`f1331b7` then changed when donors spin. It had only 500 new seeds of the simulator, which passed, and seed 9253193, which still fails.

### The edits to tests since `66f8f50`

| Edit | Verdict |
|---|---|
| The transport's test and benchmark no longer have the caller rehearse | A mechanism that is gone. The donor's rehearsal keeps every assertion |
| The simulator's faults no longer name a thread | A mechanism that is gone. In the simulated code only early wake-ups read it |
| `link_scheduler_test.cpp` is new | Stricter. It covers the batch class's share of a donor's credit, but not its share of the link |

## Sixty hosts, against 0.3.0

A third model that had written none of the product ran 60 hosts of 48 recorders on 12 donors, each a machine of four virtual cores. They were joined by tunnels with packets of 9,000 bytes,
which use the machines' own cores. `link` was not set. Processors differ between these machines, and there is one run of each build, so small differences mean nothing.

The recorders were the fault tests' own, changed to rest longer so that the tunnels could carry them. Each host had eight services and a forking program with reservations, four writing scans,
a program that allocates and forks, one that allocates, one that discards, and 32 batch writers. Each was in a session of its own. They had 1-12 MiB each, and the donors, which lent 64 GiB on paper, had granted 57 GiB.
The fleet made about 120,000 accesses a second. A donor took in about 450 Mbit/s, and was 60-66% busy.

A run lasted 230 s. One donor was destroyed and stayed away. Then one was slowed to 20 Mbit/s, one had its bulk port firewalled and one was cut off, for 20 s each.
Last, the eleven restarted 4 s apart, without `ok-to-stop`. Each run had 35 million accesses and 15,000 forks, with **none wrong, lost or refused,** and no sample below a reservation.

The p99 is of all the services' accesses that began in the worst second, to within 12%. Each cell has 0.3.0 and then `47a3357`. A row includes the 16-20 s after its fault ended.

| Fault | Services' p99, ms | Longest read, s | Write | Allocation | `fork` | Last single copy seen after, s |
|---|--:|--:|--:|--:|--:|--:|
| None | 11, 10 | 0.10, 0.07 | 0.10, 0.18 | 0.12, 0.21 | 0.27, 0.05 | |
| Destroyed | 50, 25 | 0.74, 0.48 | 0.83, 0.73 | 0.52, **1.82** | 2.34, 1.76 | 6, 11 |
| Slowed | 10, 35 | 0.20, **1.005** | 6.22, 0.40 | 2.71, 0.79 | 2.05, 1.09 | |
| Firewalled | 13, 20 | 0.31, 0.15 | 20.0, 0.18 | 20.6, 0.35 | 20.6, 0.73 | |
| Cut off | 35, 22 | 0.27, 0.24 | 0.26, 0.42 | 0.17, 0.32 | 0.65, 2.10 | 5, 13 |
| Restarts | 9, 32 | 0.07, **0.45** | 0.13, **0.58** | 0.17, 0.32 | 0.52, 1.00 | |

What `47a3357` missed:

- **One read took just over a second** beside the slowed donor, and one allocation took 1.8 s during the repair. Both, and most of the longest stalls, were of the batch program that allocates and forks. They were not traced.
- **Restarts stalled accesses for more than 250 ms,** where 0.3.0's did not. A donor took 0.5-0.7 s to return.
- **Status gave the wrong cause for the slowed donor.** Hosts called it deaf, and pointed to the firewall.
- **Overload alone made single copies.** At the end every program read all its memory back at once. Hosts then called healthy donors late, 26 called one ailing, and 0.3-2 GiB had one complete copy until the programs had gone, 21 s later.
  So `check.py` failed that record, for ending without two copies.
- **It was slower than 0.3.0** to repair, and to fill its memory: 9-18 s against 7-12 s.

## The edits to tests from `31ff02a` to `f79ce55`

A fourth model that had written none of the product read these, and ran nothing for it. None excuses a wrong byte or a lost page.

| Edit | Verdict |
|---|---|
| With a new reservation's service at work, the partitions may hold 8 MiB more than the cache | **Looser** for that one sample. The old bound is asked before the work and after it. `7b91239` then restored it throughout |
| A process with a CPU quota of under a core may have one spinning thread, where it had none | **Looser,** since the product now lets it spin. The test also passes if none does |
| With the limit at the reservation, the owner's relatives get 384 frames, where they got 128 | **Looser** for the limit, as the manual now says. The owner's frames are judged as before, and a new test gives a lone owner no such window |
| The simulator admits that repair lacks room once three donors have been damaged | **Looser,** in a case that the guarantees exclude |
| The program whose `fork` is refused with one donor left gets 32 MiB of cache first | **Looser.** It no longer has to end under its first limit. The refusal and its cause are judged as before |
| The simulator looks at a child's clones at its birth, if two donors are damaged | As strict. It excuses only pages that no donor holds |
| The simulator no longer trusts the hosts' count of copies; four of the soak's fleets admit no refused `fork` | Stricter |
| Two tests of donors' deaths hold the copying back until their second fault or their status | As strict. They can no longer miss their case |
| The long waits have a file of their own, and the test names what is waited for again | Stricter, but that test's program is now of the latency class |
| The link's test judges shares by weight, in place of the batch class's tenth | Stricter. It covers the link as well as the credit |
| The rate finder's test counts a queue from 300 µs, in place of 250 µs and two messages | Stricter at 1 Gbit/s and below |
| The fleet's tests have a fuller fake donor; the model's test has a second seed | Stricter |
| The unserved child evicts its page by `mprotect`; the roomy fleet is `unbacked`; the daemons' new nice values; renames and shards | As strict |

The same reader went through `52fe69f`, by which a child inherits its parent's outbox, and found no way to a wrong byte or to a frame that is freed too soon.
No page enters the outbox once it has been copied. A page that the parent changes afterwards is dirty when the child gets it, so the child drops the stale copy.
Repair ignores an inherited version until the child has written the page under one of its own. A daemon's death before the child's handshake ends the child, and afterwards the pages are in its channel.

## The final commit, `90b0f13`

A fifth model that had written none of the product checked it against the promises above. **This ran on one machine, in network namespaces, and not on separate machines.**
It had 16 of 32 shared cores, at a load of 30-190. No read was wrong, no page was lost, no thread hung, and no sample was below a reservation.

Three hosts and five donors each had a namespace, with a link that the kernel shaped. `link` was not set. Each host had six recorders: two services, a scan, two that fork, and one that moves, discards or trims.
One more had 300 threads, and `bench workload random --threads 300` ran again and again. The first run had 1 Gbit/s and packets of 9,000 bytes, and the second 500 Mbit/s and 1,500.
They lasted 200 s, and had 65 and 18 million accesses, with none refused. Each cell has the first and then the second, without the children of `fork`.

| Fault | Longest access, s | Among 300 threads | Allocation | `fork` |
|---|--:|--:|--:|--:|
| None | 0.26, 0.17 | **1.35, 1.89** | 0.19, 0.13 | 0.16, 0.14 |
| A donor is destroyed | 0.18, 0.14 | 0.54, **1.84** | 0.29, 0.12 | 0.29, 0.53 |
| One is slowed to 20 Mbit/s | 0.16, 0.50 | 0.69, 0.90 | 0.33, 0.29 | 0.40, 0.42 |
| One has its bulk port firewalled | 0.25, 0.16 | 0.62, **1.05** | 0.19, 0.23 | 0.82, 0.76 |
| One is cut off | 0.17, 0.16 | 0.63, 0.91 | 0.30, 0.15 | 0.45, 0.66 |
| All restart, 2.5 s apart | 0.25, 0.14 | 0.78, 0.81 | 0.17, 0.12 | 0.24, 0.20 |
| Every host daemon is killed four times | 0.26, 0.18 | 0.26, 0.54 | 0.22, 0.13 | 0.43, 0.31 |
| The 18 recorders read all their memory at once, for 15 s | 0.29, 0.09 | 0.66, 0.93 | 0.12, 0.04 | 0.19, 0.06 |

Last, one daemon was away for 28 s while two donors were destroyed 25 s apart. Its programs waited, and lost nothing. That was the longest spell with single copies, at 29 s.
Status named the slow and the firewalled donor within 2.3 s, each with the right cause. Overload made no single copy, and no donor was called ailing for it.

**Two kinds of access took over a second, even with no fault.**

- A child of the batch program that allocates and forks waited for a frame for 1.2 s in the first run and 2.2 s in the second. Beside the firewalled donor it waited 2.6 s, and status showed `LONG_WAIT`.
  It was writing back about 150 pages a second, and shrinking. We infer that it must shed the dirty pages that it inherited first. In two shorter runs of each build, any child's longest access was 1.2 and 2.4 s, against 3.6 and 3.7 s at `f79ce55`.
- The process of 300 threads, which has 1 MiB of cache, is in the table. That was not traced. In the shorter runs its longest was 0.9 and 1.4 s, against 0.3 and 0.4 s at `f79ce55`.

| Other run | Result |
|---|---|
| Only processes of 300 threads for 100 s, with 14 kills of the daemon and 25 other faults | All 50 ended, and read right. The daemon woke a whole process 19,005 times, so rounds were in use |
| The upgrade from 0.3.0 by the manual's steps, with builds and not packages | Passed. Stores opened with the same commitments and the same bytes. A new host refused the old state, and going back to 0.3.0 gave the waiting programs every page |
| `soak.py` on every fleet and `soak_services.py` on one seed, 100 s each | 11 of 11 passed. 46 million accesses |
| Simulator, 20,000 new seeds | None failed |
| The README and the manual's first steps in a bare Debian 13, at `d93cbb0`, without systemd | One stumble: the README's example needs `python3`, which `make demo` does not install |

One of three rehearsals, at `59389a7`, failed for 18 refused forks. The 300 threads had committed 1 GiB, and took the four working donors to the 60% that batch work may fill.
So the refusals were right, and named their cause. The runs above had donors of twice the size.

In the second run at `90b0f13`, one child's allocation also took 1.02 s.
Another checker repeated the first run, the upgrade from 0.3.0 and the simulator at `1007ea8`, the one product commit since: none of 76 million accesses was wrong or refused, no sample was below a reservation, the upgrade passed, and none of 4,000 new seeds failed.
Leaving out the children of `fork` and the 28 s without a daemon, the longest access was 0.33 s (**1.03 s** among the 300 threads), the longest allocation 0.59 s and the longest `fork` 0.83 s, at a load of 20-125.

### The edits to tests from `f79ce55`

| Edit | Verdict |
|---|---|
| The two drain tests tried another donor if the machine had stalled (`d93cbb0`) | **Looser.** `90b0f13` restored both |
| A rescue is judged page by page, over the extents that donors then hold | As strict. Equal copies were never promised, the second loss comes no later, and every page is still read back |
| The flapping donor starts in its own session; the evictor's tracer has nice -20 | As strict in what they assert. Both get more processor time than before |
| The tests of spinning threads show the daemon idle cores | As strict, and stricter where no thread may spin. They no longer depend on its reading of the real cores |
| A working service may not overfill the cache, in ten samples | Stricter |
| The simulator excuses a repair without room only if a host reports it, and after three losses only if another host's need was unseen | Stricter |
| A late donor's peers have slow links, in place of queues; the old bound on overdrafts names its kind | As strict |
| Fuller fakes and new cases in the fleet, pulse, credit, rate, path, policy, ledger and benchmark tests | Stricter |
| Renames, the recorders' optional rest, and the planted bugs' new places | As strict. We did not run `plant_bugs.py` |
