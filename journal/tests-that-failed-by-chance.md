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
