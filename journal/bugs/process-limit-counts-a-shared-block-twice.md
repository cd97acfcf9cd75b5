# `process-commit-limit` counts a shared block twice (open)

**Found by** a model, in 0.6.0.

**How it shows.** A program fills exactly its limit, forks, and changes one byte. Its child is killed, although the donors are nearly empty and the parent is no larger.

**Cause,** read from the code and not confirmed. `Charge::check_limits` adds what is expected to what is committed, and a shared extent is in both.

**Test,** expected to fail: `test_a_parent_at_the_limit_for_a_process_may_rewrite_its_memory` in `tests/faults/sharing/test_room_after_forks.py`.
