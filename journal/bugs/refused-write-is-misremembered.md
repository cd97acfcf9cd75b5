# A refused write is remembered too long, and not long enough

**Found by** a model, in 0.6.0.

**How it shows.** A handler takes 0.75 s, frees most of the fleet's room, and returns. The daemon kills the process. Quicker and slower handlers live.

A write to a refused block 1.5 s later takes 5 s to fail, where the manual says one.

**Cause,** read from the code. `WriteRoom::fail` asks again after 0.5 s though no write waits, and the next write is judged by that old answer. `WriteRoom::step` forgets the refusal after a second.

**Fix.** A write fails only on a request that was made 0.4 s or more after that thread came to the page. A block on which a write has failed is remembered until it gets room or is released, and later writes there wait for just one such request.

**Tests.**

- `test_a_handler_that_takes_a_while_to_free_memory_may_go_on` in `tests/faults/sharing/test_refused_writes.py`
- `test_a_later_write_to_a_refused_block_fails_quickly` in `tests/faults/sharing/test_refused_writes.py`
