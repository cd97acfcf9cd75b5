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
