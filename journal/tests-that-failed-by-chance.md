# Fault tests that failed by chance

Each was looped on 32 vCPUs at a load of 80 to 200, with a log of the state at the failure.

## Needless rescues

`test_copies_that_differ_in_discarded_pages_take_no_more_room` failed 8 of 40 times. Each time one page of Python's own heap had different versions on its two donors, also where neither had failed.

The outbox filled messages by donor, so a page could leave for one donor before the other. If the program wrote it in between, the second sending never came, and the copies differed for as long as the page stayed dirty.
The host relies on neither version. But donors cannot know that when it is away, so they made a third copy of the extent. For a busy writer that could have been most of its extents.

A page now leaves for all its donors at once, and messages are filled with pages that have the same donors. [Groups](groups.md) keep such messages full in a large fleet.
Finishing the second sending would have kept the slot from its program's next write-back, and was not built.

## Refusals while donors restart

`test_donors_restart_at_random_moments` failed 5 of 40 times, when a `fork` or an allocation was refused.

- **A wrong guess** was that donors were called "restarting again and again" too soon. With that undone it failed 4 of 48 times, and some failures had no such donor.
- **In the system,** a `fork` that looked for room had 4 s of patience in all, where an allocation has 4 s for each donor that leaves. Both now ask `Fleet::waited_for_donors`.
- **In the test,** a donor took 0.02 to 0.8 s to load, and was killed every 0.3 s on average. So some never answered for 7 s, two were down together, and the other two had no room. That refusal is right.
  The test still kills the same donors after the same pauses, also as they start. But it lets the host see one that it has not looked at for a second.
  That is gentler, so a second case never waits, as before, and is judged on everything but refusals.

## Tests that were close to their limits

These were looped on two to eight cores, beside compilers or busy loops.

- **The two tests of firewalled donors** take 37 s of 40 because the host's own deadline is 37 s. With twelve fleets and ten busy loops on two cores, the waits were 37.01 to 37.16 s.
  But [a donor's short silence started a fork's clock again](bugs/returning-donors-prolong-a-fork.md), and load can cause such a silence.
- **The test of many pinned pages** failed 3 of 10 times, always because its program had not filled its memory in 60 s. That takes about 15 s of processor time, and the threads spent five times as long waiting for a core.
  The test now has a larger share of the cores. Side by side, once, it took 30 s with that and 40 s without.
- **The test of `sort`** failed on Debian 13, whose `sort` takes a second buffer for a file of size zero. The test had it read `/proc/self/status`, and now reads that from outside.

## Four failures on a busy guest with Linux 7.3

These were traced on 32 vCPUs at a load of 30 to 160. Two were faults of the system.

**`test_a_jobs_many_workers_stay_within_its_limit_and_headroom`** got `ENOMEM` from `fork`. That never came on free cores, but it did in 30 of 96 runs with eight fleets on three cores.

Clones lie on their parent's donors, and a fork made room only by moving its parent's own copies. So 50 forks in a second could fill two of three donors before the balancer's next round.
At the refusals, those two held 75 or 76 extents of 76, and the third 25 to 49. Three seconds later the same fork was granted.

A fork that finds no plan now asks the balancer to spread the room, as a first write does, and waits for its usual four seconds. The same loop then failed 0 of 96 times.
It asks for a level halfway between the mean and its ceiling. With the ceiling itself, a donor that is just full would give up one copy a second. A fleet that lacks twice the fork's room is refused at once, as before.
Larger donors would have steadied the test too, and left users with the refusal.

Our first test of this passed without the fix: moving the parent's own copies frees enough for one more fork. `test_forks_wait_for_other_copies_to_move_if_only_one_donor_has_room` asks for four. It failed 16 of 16 times before, and 0 of 24 after.

**`test_stalling_donors`** pauses every donor, and waits for `explain` to blame one. Its program writes, so a pause finds it waiting either for a page or for a free frame.
In the second case the whole pause counted as a wait for a frame, and the advice was to reserve more. Over 24 runs, 106 of 130 verdicts were that one. We did not see it last the whole minute here.

The outbox now notes the spell from the sending of a page that times out until any is stored. The part of a wait for a frame that falls in it [goes to that donor](waits.md). All 24 runs then had the right verdict at their first.

**`Heap.TrimmingHarmsNoBlock…` and `test_own_allocator`** make 35,000 to 110,000 faults, and write back 15,000 to 58,000 pages. We sampled their threads' stacks, and ran them in turn with `mbind` made to do nothing, which is unsafe.

| Two runs each | With `mbind` | Without |
|---|--:|--:|
| The trimming case, s | 7.7, 9.3 | 4.3, 3.5 |
| The allocator's cases under jemalloc, s | 14.0, 13.8 | 10.2, 9.0 |
| Evictor's threads that are inside `mbind`, on average | 0.67-0.76 | |
| Program's threads that wait for a frame | 0.36-0.53 | 0.08-0.13 |

So the [test for held pages](held-pages.md) is half of the first and a third of the second. Every such call takes one lock of the whole machine: eight trimming cases at once took 13 s each, against 7 alone.
The longest that we saw was 25 s, so the overrun of 60 s was not repeated, and the rest of its cause is not known. Until that test is cheaper, these cases are `timed`.

## A floor of zero

`test_a_full_host_reports_each_phase_against_its_floor` failed once, with a floor of 0 for a hinted miss. By reading, that is what a turn of 200 ms gives if no miss ends in it. A turn now lasts until one has. The failure was not repeated.

## Which tests get cores of their own

A test is `timed` if it holds a wait to a few times its usual length, judges a rate or a share of time, or must act before one of the product's deadlines.
An expected failure that depends on timing is not, since slowness cannot fail it. Nor are the three that wait out the host's 37 s, which are idle, and were measured above.

To check the choice, we ran the fault tests once at a load of 70 to 140, and logged how much of its limit each wait used. Guests' tests, upgrades and the 48 steady programs were left out.
Apart from those 37 s, no wait of a test that is not timed used over half. The only failures came from a real regression, a reader of forged pages that hung.

## Sleeps in set-ups

Most sleeps are the length of a fault or a workload, outlast one of the product's timers, or show that nothing happens. They stay. These stood for a state:

| It slept for | It now waits for |
|---|---|
| The daemon's next look at cgroups | `cgroup_surveys` in status to rise twice |
| Write-backs to end | `outbox_bytes` in `explain` to be 0, with each process within its quota |
| Discards to be noted | `written_bytes` to fall |
| Donors to meet each other | Their files of members |
| A heartbeat | The donor's `seconds_since_heard` |
| Syncs to end | `syncs_pending` to be 0. In the one run that we timed, the old second was too short for that |
| Moves to end | Donors to hold just twice what the host has committed |
| Forks to get going | The program's answers, or ended children in status |
| A program to block | What `/proc` shows of it |
| A line in the log | That line, which must bear the same time as before |

If one of these was too short, its test mostly passed without testing anything. So the change makes them surer more than it makes them steadier.

Four sleeps give the cache's controller time to settle, or a job time to fall idle. They stay, since the controller has no such state to report.

## A second reading of the tests that changed after 0.6.1

A model that wrote none of the changes read them, but for those about names, the state's folder and the keeper. The simulator has the same 1,698 seeds. The tests that are gone served only 0.6.0, or have moved.

| Test | Verdict |
|---|---|
| An even fleet is left alone | Was weaker: moves could go on for 30 s. Now they may end, but none may begin |
| Names on the network | Was weaker: it read 2 KiB of each packet. Now it reads all |
| The record of layouts | Was weaker: under "Unreleased" a release needed none. Now it does. 0.6.1's source gives the new checksum, and a shifted member of the attachment or the handshake is still caught |
| A program uses most of its cgroup | Had lost its case with no limit. That is back, with half the old floor, since the default has changed |
| Three tests of a full cgroup | Unchanged, but room for tools had emptied it: a job held 130 MiB of 256, and not 207. Each has a case with a limit now, and two of those [fail at times](bugs/squeezed-service-loses-its-cgroup.md) |
| A parent that only waits | Another measure, which we accept. The old one now fails 2 of 12 times, at 14 or 15 MiB, for pages that the workers keep in memory anyway. The new one must hold for 4 s |
| A late write to a page in a pipe | Stricter. 0.6.1 fails every case, and the old case passes now |
| A simulated child that awaits its copies | It is promised nothing just while a real one is inside `fork`, and is then checked |
| Set-ups that wait for a state | As strict. In the two that we timed, of write-backs and discards, the state was often still to come when the wait began |
| The drain's log line, `resident_bytes`, stamps, keys, a host's pull of its own pages, the floor | As strict |

A later run of all the tests found two more that changes to the product had left to chance. One waited for a line of the donor's log that had been reworded, and passed only when the donor won its race and ended.
The other, in a guest, needs a full cgroup, and room for tools had cut its job's cache from about 18 MiB to 6, where it asks for 8. It now states a limit, like the three above.

## Beside the sanitizers' builds

At a load of 130, three behaviour cases on Debian 13's glibc passed their limit of 60 s. The two with jemalloc take 40 s at a load of 120, before and after the changes to eviction.
`ManyThreadsTakeTurns` takes 3.5 s at a load of 70; we infer that its 9,600 turns waited for cores, and have not excluded a hang. The limit is now 140 s.
The benchmark of a Java service could fill its donors, since the JVM commits 470 MiB and writes 80. Its donors are larger now.

`test_a_wrong_path_harms_nothing` waits for 20,000 guessed pages, and at a load of 110 about 220 come a second. It now waits for up to four minutes.

The repair from a forger once took over 60 s in a full run. Under load the whole test takes up to 33 s, and passed 24 times of 24, before and after the changes to the link. The cause was not traced, a stuck repair is not excluded, and the test is unchanged.

`test_a_child_whose_copies_all_come_from_a_forger_does_not_wait` once waited in vain for its repair. By the log, the host had made a copy on the new donor and read it back before it missed the dead one.
It had thus found the forgery, and rightly kept the dead donor's copies. The set-up now waits until that donor is down. Three ways to force the race did not, so this cause is inferred.

One of twenty runs of `test_warming.py` under load had a takeover that nobody had asked for. The first daemon took 1.8 s to start, and its supervisor killed it as hung in the millisecond in which it began to serve: the silence of the start had been counted.
The watch now begins when the first daemon serves. That fix has no test of its own, and what held the start up was not traced.

## A host that is paused again and again

`test_while_the_kernel_tells_a_paused_daemon_of_a_fork` pauses and resumes a host until a pause catches a fork. If that took over 2 s, the supervisor could kill the daemon as hung.

Linux restarts a `ppoll` after a stop with the time that it had left, so an idle thread's sleep of 0.5 s lasts 3 s if the daemon runs for a sixth of the time. The supervisor left out only pauses of over 0.2 s.
It now begins its wait again at each `SIGCONT`. A test that does nothing but pause failed at its first run without that. Sleeping until an absolute time would have cost each thread a timer's descriptor.

## A reservation that looked short

`test_a_stopped_neighbour_does_not_keep_a_service_from_restarting` once had one sample of 240 that was 17 pages short, and that took 0.3 s to make. Eviction stops 32 pages above the reservation.

We logged both of the kernel's counts in about 18,000 readings, at a load of 130. The walk of the page tables read up to 142 pages under that floor, when it took long. The counter less local memory read up to 527 under it, since leaving pages pass through local memory.
The greater of the two was more than five pages under the floor only in readings of 39 ms or more, where 3 is usual. None was under the reservation, so **the cause is inferred.** Reading the counter before the walk too gained nothing.

A shortfall had to show in two readings in a row. It must now show in two that took under 20 ms, or in twenty of any length. With the floor put 160 pages under the reservation, the new rule failed 8 of 12 runs and the old one 7. At 32 under, they failed 2 and none.
A model that had not written it found the new rule the same while readings are quick, and weaker while all are slow: a dip must then last twenty readings. The check of each eviction is unchanged.

At a load of 280 the same test failed once in 20 runs in another way. The first service's reservation had not come free after 3 s, so the second was refused. A start waits 2 s for an ended run to be cleared away. That was not traced further.

## Extents that were counted too early

`test_extents_that_no_donor_can_fill_do_not_hold_up_the_rest` failed 3 of 24 times under load. It counted the extents that two donors share, and then cut one off and killed the other. The balancer was still moving copies to them.
In each failure, repair had come down to exactly what they shared after the kill. The test now counts then. In the 21 other runs both counts were the same.
