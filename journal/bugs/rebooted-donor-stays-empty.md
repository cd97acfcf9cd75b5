# A rebooted donor of a well-filled fleet stays empty (open)

**Found by** a model, in 0.6.0.

**How it shows.** One of twelve donors reboots at 85% full, and its pages are repaired before it returns. It never gets more than a quarter of its size back. Status shows no room for services, and `ok-to-stop` refuses the next donor, so a rolling reboot ends there. At 83% the fleet recovers.

**Cause,** read from the code and not confirmed. The repair takes the other racks past the safe fill, for which `level_within` gives a ceiling of 0. `GroupMoves::successor` moves a group only to room below the ceiling.

**Test,** expected to fail: `test_a_rebooted_donor_is_filled_again_in_a_full_fleet_with_groups` in `tests/faults/repair/test_stuck_moves.py`.
