# A donor whose tmpfs was nearly full did more harm than a dead one (open)

**Found by:** A model.

**How it showed.** Of three donors of 96 MiB, one had 10 MiB of its tmpfs left. A program was granted 40 MiB, and 60 MiB once that donor was dead. With [true capacities](status-counts-room-that-is-not-there.md) alone, it got 4 MiB.

**Cause.** Of three donors, the smallest must be able to hold everything after another's loss. A dead one counts at its full size.

**Fix.** A donor says how much room it has lost to other programs. For the ceiling, a host counts up to four such donors as down, if the fleet then admits more.

**Cost.** As beside a dead donor, a further loss may then not be repairable, and status shows `NO_REPAIR_ROOM`. A donor whose tmpfs or cgroup is simply small still holds the ceiling down, like any small donor.

**Test.** `test_a_donor_whose_tmpfs_is_nearly_full_costs_no_more_room_than_a_dead_one` in `tests/faults/stores/test_competing_for_memory.py`.

## Open again

**Found by** a model, reading the change by which [a donor owns its memory](../owned-memory.md).

**How it shows.** One of three donors gets 8 of its 96 MiB. Programs are then granted 4 MiB, against 60 once that donor is dead. 0.5.0 counted such a donor as dead, and granted the 60.

**Cause.** The two survivors of a death must each hold every extent, so the smallest donor is the limit. A donor that is configured so small does the same.

**Why it is open.** Granting more is [the opposite bug](repair-room-is-not-set-aside.md): one death then leaves pages single. The two tests have fleets of the same shape, so no ceiling passes both, and the promise of repair comes first.
`doctor` names the donor. Stopping it lifts the limit.

**Test,** expected to fail: `test_a_donor_whose_tmpfs_is_nearly_full_costs_no_more_room_than_a_dead_one` in `tests/faults/stores/test_competing_for_memory.py`.
