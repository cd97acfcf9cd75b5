# Tests that failed on a slower machine

Three fault tests failed on a machine half as fast as ours. So we repeated the suites with six to ten tests on eight cores, and single tests eight at a time.

| Failure | How often | Cause | Outcome |
|---|---|---|---|
| A program that was starting ended with 126 | 3 of 272 | A receive with a timeout gives `EINTR` after `SIGSTOP` and `SIGCONT`. The door took that for a bad greeting | It tries again |
| A donor showed more committed than its capacity | Once | Its tmpfs had room again, and it granted before it had raised the figure | The grant raises it |
| Partitions held 8 MiB more than the cache | 48 of 48 | See below | Only a long wait may overfill the cache |
| `up` found a host's port taken | 4 in 2,300 tests | That machine handed out ports from 16384, so presumably a donor's bulk port was 17403 | Ports start at 12400 |
| `drain` knew no `donor0` | Starved only | No seed had answered in 1.5 s. We infer that the command counted its own pauses | It counts only its planned waits, and names the cause |
| Python did not end after a refused `fork` | 3 of 16, with half the test's cache | Its own writes waited for a frame, as they must while one donor is left | The test gives it frames |
| The copying was over before the second fault | Starved only | The test was late, or copies had moved before its first fault | A quota on the path holds the copying |
| Status showed no single copies after a donor's death | Starved only | It answered after the repair | The donors are cut off from each other until it has |
| A program had not reached its `fork` in 30 s | Once | Inferred: it swept 64 MiB until one page was evicted, which takes 6 to 21 passes | It evicts the page by `mprotect` |
| A drain showed a single copy | Once | A donor had no core for 60 ms, and rightly counted as silent | **Stays.** See "Stalled cores" |
| No thread got a counter in 30 s | Once | The daemon polls only with a core to spare. Beside two busy loops on two cores, 2 of 2 failed | The test's daemon has a `/proc/stat` in which all cores are idle. 4 of 4 passed |
| An allocation was refused, or a repair began, as donors restarted | Starved only | The restarts took over 3 s, so the donors were down | **Stays** |
| A flapping donor was repaired | Once on two cores | Its 15 ms of loading ran at nice 0 beside threads at -20, and waited over 2 s for a core | It starts in a session of its own, as under systemd |
| A rescue never seemed to end | 9 of 18 on two cores | Each of the host's copies had missed a write, so the rescue equalled neither. The test wanted two equal copies | It wants each page's latest version twice |
| The same | Then 1 of 54 | Inferred: it had listed copies that the host had just freed. 5 of 501 such lists had some | It lists them afresh |
| A service whose evictor was traced did not get through its work in 60 s | 7 of 8, six at a time on two cores | The tracer holds the evictor at every system call, and ran at nice 0 beside a storm | It has -20. 9 of 9 passed |
| With large packets dropped on every path, a read took 1.5 s | Once on two cores | Not traced | **Stays** |

## The overdraft

A read could overdraw once write-backs had gone unanswered for 2 ms. With too few cores that is most of the time, and a random writer spent its whole overdraft.
These are the failures of the test that sums the partitions, with four runs on four busy cores.

| A batch program's read overdraws | Failed |
|---|--:|
| After 2 ms | 16 of 16 |
| The same, if it has no clean page | 8 of 8 |
| After 20 ms; after 100 ms | 4 of 8; 3 of 8 |
| After 100 ms, also when every page has been set aside | 6 of 32 |
| The same, with the service at rest for the sum | 4 of 24, at twice the load |

We kept the last with 500 ms. The price is that a batch program with no clean page to drop waits out a donor's failure in its reads too.

Services still overdrew at once, and for a while the test allowed for that. But a host cannot tell a donor that has died from one that lacks a core, so on a busy machine the cache was no bound.
Now only pinned pages, or a fault that has had no frame for 500 ms, may overfill it. Until then a service overdraws only from free frames. Status also took each partition's size at a different
instant, and could count a frame twice. It now reads them all under the ledger's lock.

The test allows no overdraft again, and sums ten times where it summed once. With eight runs on eight cores that were stalled in bursts, it failed 2 of 16 before these two changes and none of 16 after.
We did not measure them apart.

The price is that a service on a full cache waits for a silent donor's replacement, once it has used up its eviction slack and has no clean page above its reservation.
A service of `full-host` takes about 45 frames in those 60 ms and has 512, so we set none aside for this. In 89 lone failures in the simulator, a read waited over 10 ms in 15 before and in 14 after.
It does cost a small service on starved cores. The test that traces one of 2 MiB beside a storm took 22-34 s before and 49-64 s after, in eight runs each with two on two cores.
Inferred: it had lived on its overdraft. A few frames kept free for services might win that back, and are not built.

## Stalled cores

A real-time thread that takes a core stalls nobody, since Linux moves the others away. To act like a hypervisor, we also bound the threads that had last run there to that core, for 20-100 ms.
With such a stall every sixth of a second, a host called some donor silent about once a second, and the two drain tests failed 4 of 79 runs.

Status was right each time, since writes go around a silent donor. We tried draining another donor whenever the host logged a silence and the kernel showed a stall of 50 ms (`d93cbb0`), and none of 60 runs failed.
But that repeats a test until it passes, and an independent reader judged it looser. So both tests are as they were, and they can fail on a machine that stalls.

## Long waits

The test that freezes the bulk pool expected a wait for a frame, and found one for a donor in 13 starved runs of 176. The read was overdue, and the urgent pool was asleep.
A batch program that seems to scan is set aside for the bulk pool. With a program of the latency class, which never is, none of 96 runs failed.

Status also missed several kinds of wait. Each has a test, which fails on the earlier daemon.

| Wait | How it is seen |
|---|---|
| A handshake, or the queue before the door | The door lists the first, and the watch polls the second |
| A `fork`, between its calls | A word in the mailbox is odd throughout |
| One thread's fault that recurs, or is never woken | The kernel counts a thread's fault only when it is over. The watch reads that count for threads that have not moved on to another page |
| One that began before the daemon restarted | Each record has the last time at which nothing waited |

Counting reports of one page would have blamed a thread that polls a flag while others cycle the cache.

## Refused forks

Four of the soak's fleets excused a refused `fork` where the stores showed no room. In 12 runs with 6,385 forks none was refused, so the excuse is gone.
The simulator no longer trusts the hosts' count of copies either.

## The time of the stages

The cache's two test programs each ran on one core, for 40 s and, under the sanitizers, 143 s. In seven shards the slowest take 17 and 58 s.
