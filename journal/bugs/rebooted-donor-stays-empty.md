# A rebooted donor of a well-filled fleet stays empty

**Found by** a model, in 0.6.0.

**How it shows.** One of twelve donors reboots at 85% full, and its pages are repaired before it returns. It never gets more than a quarter of its size back. Status shows no room for services, and `ok-to-stop` refuses the next donor, so a rolling reboot ends there. At 83% the fleet recovers.

**Cause.** The repair takes the other racks past the safe fill, for which `level_within` gives a ceiling of 0. `GroupMoves::successor` moves a group only to room below the ceiling.

**Fix.** Moves add nothing to the fleet, so they go by the ceiling of an evenly filled one, and never by less than the mean. A donor that is past that ceiling lowers everybody's, so any move off it is worth making, and groups are broken up for it if none fits whole within 6 s.

**Cost.** Near the ceiling, some groups lie on more than two donors.

**Test.** `test_a_rebooted_donor_is_filled_again_in_a_full_fleet_with_groups` in `tests/faults/repair/test_stuck_moves.py`.
