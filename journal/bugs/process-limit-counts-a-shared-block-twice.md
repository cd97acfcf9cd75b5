# `process-commit-limit` counts a shared block twice

**Found by** a model, in 0.6.0.

**How it shows.** A program fills exactly its limit, forks, and changes one byte. Its child is killed, although the donors are nearly empty and the parent is no larger.

**Cause,** read from the code. `Charge::check_limits` adds what is expected to what is committed, and a shared extent is in both.

**Fix.** A child gets [room of its own](../room-for-children.md), so a rewrite meets no limit.

**Test.** `test_a_parent_at_the_limit_for_a_process_may_rewrite_its_memory` in `tests/faults/sharing/test_room_after_forks.py`.
