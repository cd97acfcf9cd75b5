# Many forked workers leave no records for a repair

**Found by** a model, in 0.6.0.

**How it shows.** A parent and 40 idle workers fill three donors a little over half. Status and `ok-to-stop` say that a loss can be repaired. After one, the other two fill up, gigabytes stay single, and the parent's writes wait. With 20 workers the repair takes seconds.

**Cause,** confirmed by the donors' counts. A store has 16 copy records for each block, and each shared clone takes one. `Room` keeps blocks back for repair, but no records. Clones that are refused are then made as whole copies.

**Fix.** A child gets [room of its own](../room-for-children.md), so each record goes with a block. A `fork` that could not be repaired fails with `ENOMEM`.

**Test.** `test_a_death_is_repaired_however_many_workers_were_granted` in `tests/faults/sharing/test_repair_of_shared_blocks.py`.
