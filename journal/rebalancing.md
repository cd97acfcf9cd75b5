# Placement and rebalancing without a coordinator

Every host sees each donor's load in heartbeats that are up to 2 s old, and all see the same thing. Whatever one
concludes from it, 300 conclude at once.

## Placement: the emptier of two was wrong

The first rule took the emptier of two random donors. Totals came out even, and I expected nothing more from the model.
But with 256 GiB on each of 40 donors, the faults' p99 was 320-430 µs, against 120 µs with 48 GiB. A process commits
hundreds of extents on one view of the loads, and its own additions are too small to change the order. So the emptiest
donor got twice its part and the fullest none, from every process that started in the same two seconds. Those
processes' traffic then fell on the same donors for life. Repair suffered in the same way.

Now the second donor wins only if it is 4% emptier, so placement in an even fleet is uniformly random. In the model,
with 10 donors, that alone took repair from 4.1 to 5.4 Gbit/s a donor, and p99 during it from 360-410 to 140-220 µs.

## Moves

A new donor wins about 2/*N* of new copies, which never catches up if programs are long-lived. Copies must move.

- **The giver must not be overdrained.** If each of 300 hosts moved just one copy off a donor that holds 128, it would
  be emptied. So a host takes its own part of the excess, times 0.2 a second, and rounds that at random.
- **The receiver must not be overfilled.** Grants already had a ceiling, which the donor checks against its true load.
  A move asks under the lower of the mean and the giver's fill less 8% of the mean. No stale view can get past that.
- **A move must not risk a copy.** It adds a third copy, and marks one old copy as the last to be preferred. Repair's
  ordinary rule, to drop what is left over once two are complete, does the rest. The mark lives only in the repair job,
  so any failure or restart just leaves a surplus copy.

A refused grant used to mark the donor as completely full until its next heartbeat. With moves, that would have made
the receiver look like the fullest donor of all, so it now counts as full only up to the ceiling that was refused.

In the model (`fleet_model join --stored 96G`, no paging), a 41st donor reached 0.92 of the mean in 65 s, at half of
its link. 86.4 GiB were copied, which is what it then held: nothing moved twice. A test holds that ratio to 1.25.

I built no rival. Balancing by a donor, which knows its own load exactly, would need a message from donor to host that
the protocol does not have, and the ceiling gives the same exactness.

## A ceiling on each donor does not bound the sum

Room for repair was kept only by a ceiling that each donor enforces. A drain or a repair takes the others past it, and a donor that came back
empty was then filled to the ceiling too, so one death could leave pages single for good (2 simulator seeds in 40,000, then real daemons).
A check of the sum in the host would race with other hosts, and would also stop moves, which use the same placement. We lower the ceiling
instead, to the level at which the sum fits, so donors still enforce it. It is unchanged while no donor is over.
