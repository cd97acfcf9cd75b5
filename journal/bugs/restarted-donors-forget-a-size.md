# Restarted donors forget the size of one that is away (open)

**Found by** a model, as what was left of [keeping room for an unheard donor](unheard-donor-keeps-no-room.md).

**How it shows.** Of donors with 128, 128 and 32 MiB, the small one was away while the others restarted and the host rebooted. A program then took all that it was granted. The small donor returned, a large one died, and the repair had no room.

**Cause,** confirmed by leaving the donors' restart out. Donors tell a host of their peers' sizes, but keep those only in memory.

**Lead.** No fix has been tried. Keep the sizes with the list of members.

**Test.** `test_room_is_kept_for_an_absent_donor_though_all_others_have_restarted`, in `tests/faults/repair/test_miscounted_room.py`, is expected to fail.
