# Tests that were loosened, or failed by chance, up to 0.7.0

A model that had changed none of them judged [those tests](tests-that-failed-by-chance.md). Its runs were on 16 shared cores of 32, at a load of 70 to 225.

## Were they loosened rightly?

| Test | Verdict |
|---|---|
| Samples of a reservation | **Kept, with an exact check beside it.** See below |
| `test_other_threads_allocate_beside_two_long_mprotects` | **Restored** to 1 s. In 20 runs the longest wait was 0.22 to 0.53 s |
| `test_stuck_processes.py`, `test_long_waits.py` | They run with the default successor again, since the changes to the supervisor |
| `FirstTouches` | Right. The design fills less on a guess, and the same change made the bound for sparse memory 13 times as tight. No clock is involved |
| A program uses most of its cgroup | Right. The case with a limit has the old floor, and the other follows a new default |
| A parent that only waits | Right. The old measure counted pages that its workers keep and pay for |
| `test_fair_shares.py` | Right for the job, whose rounds stand for the old 8 s. The newcomer's stand for 11 s. Not restored: the clock measured cores |
| `test_repair_of_shared_blocks.py`, 8 s for 3 | Left, and not tried at 3. No promise names that time, and the amount is as exact |
| The behaviour cases' 140 s, and the looks' 240 s | Right. They end a hang, and judge no wait |
| `test_donors_restart_at_random_moments` | Right. The harsh case still judges reads, loss and progress, and the gentle one refusals too |
| The soak's donors of 1 GiB | Right. No refusal is excused there, and two fleets keep donors of 512 MiB or less |
| The two services in a full cgroup, and the repair over a lossy path | Still expected failures. The product must be fixed, and no other test would do |

**Samples of a reservation.** A reading is not atomic, so two slow ones prove no shortfall, and the old rule cannot come back. But the new one is weaker: while all readings are slow, it misses a dip of under 0.4 s, or longer.
The tracer of `evictions.py` holds the evictor while the kernel counts, so no load makes it miss an eviction or misread. The test of the stopped neighbour now has a second case with it, which passed 20 runs of 20.
The other tests that only sample keep the weaker rule.

We did not get a slow reading to fall short. With the tracer on and pauses of 50 ms put into 96 readings, none did, and each of 340 evictions left 33 pages to spare. So that failure's cause is still inferred.
Two other rules were weighed. To excuse only shallow dips would have to excuse a whole outbox of 8 MiB. To stop the program for a reading would change how the daemon treats it.

That test's other failure, a refused restart, was the product's: a start waited only 2 s for an ended run's reservation. That is fixed.

## Causes

**The repair from a forger** was not stuck. If the host starts a copy before it has missed the dead donor, it reads that copy back, finds the forgery, and rightly keeps the dead donor's copies for good.
We forced that by cutting the new donor off from the old one, and killing the old one at the first grant. Seven of eight copies then stayed.
One of the two tests with that wait had been mended since. The other slept instead. Both now wait until the donor is down, and fail at once if the forgery is seen too soon. The second passed 20 runs of 20.

**`test_a_program_beside_cached_files_that_cannot_be_reclaimed`** lacks cores. It failed in a full run, overran its 300 s in ours, and takes about 43 s at best.
With a session of its own and no sampling of status, a copy passed in 194 s: 72 s to boot and start, and 7 to 33 s for each 8 MiB that left. Every step ended, and the guest's cores were busy.
It is now `timed`, with the same limits and workload. It has not been run that way, and still lacks its 20 runs.

**`ListenerSecurity.PiecesMayBeLostRepeatedAndReordered`** has had its own clock since before 0.7.0. A message that has waited 100 ms for a piece gives its buffer to the next, so a pause could cost one of those that mingle.
It passed 100 repeats with 89 pauses of 120 ms.

**`test_a_service_keeps_its_pages_from_jobs_through_a_restart`** passed 20 runs of 20, with 60 restarts, at a load of 150 to 225. Its cause stays [inferred](slower-than-0.6.1.md).
One lead was not followed: the guard on young curves needs the service to have been taken over, so a tick that comes between the jobs' takeover and the service's lacks it.

**`test_a_donor_misses_a_hosts_moves_and_reboots`,** which was on no list, failed 2 of 4 times in its longest case. In the one log that we have, the first reboot was killed before any donor had heard it.
The next boot then moved, so none at the old address showed that the first had ended, and status could not say so. The test now waits until the donors have answered each boot, and passed 20 runs of 20.
By reading, a donor can also forget that witness, if it has been silent for 10 s before the move.

## The rig

In status, a node that was too slow has no partitions and no copies. So a wait for a run's end could pass early, a bound on memory could hold of nothing, and other readings could raise.
`partitions` now waits for a host's answer, and about 40 readings of one node use `report_of`. About 35 that index a whole status are unchanged.
So is `counter`: a donor that is not admitted never answers, so waiting for all that run failed a sound test.

`Rig.close` now ends the daemons even if a sampler has failed. `tests/faults/test_rig.py` has a test for each of the two.

## Expected failures that passed

`test_in_a_thousand_places_just_as_it_leaves` had to hit a moment of microseconds. A tracer now holds each of the evictor's tests for 30 ms. It then hung in 20 runs of 20, and in neither of two with fewer pipes.
It keeps its excuse for a pass, since a starved program could still miss that moment.

For the bystanders of a kill we tried a program that has no ballast. That showed the bug in only 1 round of 10.

There was no time for these, which passed in the first quarter of one full run:

- the three cases of the bystanders, and the trial for a hidden limit;
- the two snapshots of a large writer, and the small `mremap` beside a large one. Both bugs are partly fixed, so each needs an ordinary test for that part;
- the neighbour with a goal that forks, the service beside a job with a limit, and the 48 steady programs;
- the idle threads on busy cores, and the scans after congestion.

`test_ending_while_waiting.py` still skips itself if no pause comes at the right moment.
