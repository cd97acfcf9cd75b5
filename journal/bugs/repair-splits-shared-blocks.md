# A repair gives each relative its own copy of a shared block

**Found by** a model, in 0.6.0.

**How it shows.** A parent of seven workers discards one page in every block, and a donor dies. The repair fills a fleet that was 40% full, and about 180 MiB stay single.

About 25 damaged pages in such blocks likewise took 400 MiB. So did restarts of the host daemon during a repair, to a lesser degree. No run is charged for that room, and it returns only when the workers end.

**Cause,** read from the code. Each relative pulls the pages that its clone lacks, and `Store::write_run` then gives that clone a body of its own. Nothing joins them again. The leader's offers in `Relatives::repair_together` are only in the daemon's memory, so after a restart each relative repairs for itself.

**Fix.** A child gets [room of its own](../room-for-children.md) at the `fork`, where it is counted and can be refused. No repair needs more.

**Tests.**

- `test_a_death_is_repaired_after_the_parent_has_discarded_a_few_pages` in `tests/faults/sharing/test_repair_of_shared_blocks.py`
- `test_mending_a_few_inherited_pages_takes_no_room` in `tests/faults/sharing/test_repair_of_shared_blocks.py`
- `test_a_pool_takes_no_more_room_though_the_host_daemon_restarts_during_its_repair` in `tests/faults/sharing/test_repair_of_shared_blocks.py`
