# The child of a busy parent takes room that nobody counts

**Found by** a model, in 0.6.0.

**How it shows.** A program writes to 400 blocks over a slow link, and forks at once. While the idle child lives, the donors hold 8 to 16 MiB more than is charged. No page was lost when each donor was then destroyed in turn.

**Cause,** read from the code. `Snapshot::start_cloning` copies the outbox before `ask_for_clones` decides what to share. A page that is acknowledged in between is written again by the child, to a read-only copy, for which the donor takes room unasked.

**Fix.** A child gets [room of its own](../room-for-children.md), and is charged for every block.

**Test.** `test_all_the_room_of_a_busy_parents_child_is_counted` in `tests/faults/sharing/test_room_after_forks.py`.
