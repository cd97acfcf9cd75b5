# Blocks that were ever shared never move (open)

**Found by** a model, in 0.6.0.

**How it shows.** A program forks a helper that ends at once. After one donor's reboot, a fleet that is 42% full has no room for jobs. In a fuller fleet with racks, the next death leaves pages single, beside that empty donor. A `resize` beside a living child waits for ever, and frees no memory.

**Cause,** read from the code and not confirmed. `Repair::start_move` passes over every extent that is marked as shared, and `Relatives::leave` does not clear the mark for the last member.

**Tests,** expected to fail:

- `test_a_rebooted_donor_is_filled_with_blocks_that_were_once_shared` in `tests/faults/sharing/test_repair_of_shared_blocks.py`
- `test_blocks_that_were_once_shared_make_way_for_a_repair` in `tests/faults/sharing/test_repair_of_shared_blocks.py`
- `test_a_donor_with_shared_blocks_shrinks` in `tests/faults/sharing/test_repair_of_shared_blocks.py`
