# A silent host's shared room is counted once for each child

**Found by** a model, in 0.6.0.

**How it shows.** A run has 96 MiB and 14 workers, on donors that are a fifth full. Once its host's daemon stops, status says that no loss can be repaired, and `drain` lacks 1.43 GiB.

**Cause,** read from the code. `bytes_kept_for` takes a silent host's memory from the number of copies that donors list for it, which includes every clone.

**Fix.** A child gets [room of its own](../room-for-children.md), so every copy counts, whether or not its host answers.

**Test.** `test_a_pool_counts_for_no_more_room_while_its_host_is_down` in `tests/faults/sharing/test_repair_of_shared_blocks.py`.
