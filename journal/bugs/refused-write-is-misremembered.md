# A refused write is remembered too long, and not long enough (open)

**Found by** a model, in 0.6.0.

**How it shows.** A handler takes 0.75 s, frees most of the fleet's room, and returns. The daemon kills the process. Quicker and slower handlers live.

A write to a refused block 1.5 s later takes 5 s to fail, where the manual says one.

**Cause,** read from the code and not confirmed. `WriteRoom::fail` asks again after 0.5 s though no write waits, and the next write is judged by that old answer. `WriteRoom::step` forgets the refusal after a second.

**Tests,** expected to fail:

- `test_a_handler_that_takes_a_while_to_free_memory_may_go_on` in `tests/faults/sharing/test_refused_writes.py`
- `test_a_later_write_to_a_refused_block_fails_quickly` in `tests/faults/sharing/test_refused_writes.py`
