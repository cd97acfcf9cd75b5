# Blocks that were ever shared never move

**Found by** a model, in 0.6.0.

**How it shows.** A program forks a helper that ends at once. After one donor's reboot, a fleet that is 42% full has no room for jobs. In a fuller fleet with racks, the next death leaves pages single, beside that empty donor. A `resize` beside a living child waits for ever, and frees no memory.

**Cause,** read from the code. `Repair::start_move` passes over every extent that is marked as shared, and `Relatives::leave` does not clear the mark for the last member.

**Fix.** A child gets [room of its own](../room-for-children.md), so nothing is marked. Blocks that 0.6.0 has marked move like any others.

**Tests.**

- `test_a_rebooted_donor_is_filled_with_the_blocks_of_a_program_that_once_forked` in `tests/faults/sharing/test_repair_of_shared_blocks.py`
- `test_the_blocks_of_a_program_that_once_forked_make_way_for_a_repair` in `tests/faults/sharing/test_repair_of_shared_blocks.py`
- `test_a_donor_shrinks_beside_a_parent_and_its_child` in `tests/faults/sharing/test_repair_of_shared_blocks.py`
