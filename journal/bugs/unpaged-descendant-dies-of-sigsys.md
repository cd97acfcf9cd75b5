# Some programs below a static one die of `SIGSYS` (open)

**Found by** a model, in 0.6.0.

**How it shows.** A paged program starts a static one, which empties the environment and starts a position-independent Go program. That cannot start children. [`su` below `seteuid`](../check-0.6-programs.md) has died in the same way, and the child of a raw `fork` from unseen low code is killed. Those two have no test.

**Cause,** read from the code and not confirmed. The program inherits the run's filter, but has no preloaded library to handle its traps. The filter spares only the addresses at which static programs live.

**Test,** expected to fail: `test_go_with_cgo_below_a_static_parent_that_empties_the_environment` in `tests/programs/behaviour/test_unpaged_descendants.py`.
