# A parent that has detached gets `SIGBUS` for its child's sake

**Found by** a model, in 0.6.0.

**How it shows.** A service loads its data, detaches, and later forks for a snapshot. On full donors its rewrite gets `SIGBUS`, and the child lives. If it has not detached, it comes first, as promised.

**Cause,** read from the code. `Relatives::reclaim` acts only for shares that are younger than the process. `Relatives::share` keeps a block's first fork number, which here is that of the detaching.

**Fix.** A child gets [room of its own](../room-for-children.md). Both can rewrite all that they had, and neither gives way.

**Test.** `test_a_parent_that_has_detached_keeps_its_room_and_so_does_its_child` in `tests/faults/sharing/test_room_after_forks.py`.
