# Some programs below a static one die of `SIGSYS` (open)

**Found by** a model, in 0.6.0.

**How it shows.** A paged program starts a static one, which empties the environment and starts a position-independent Go program. That cannot start children. [`su` below `seteuid`](../check-0.6-programs.md) has died in the same way, and the child of a raw `fork` from unseen low code is killed. Those two have no test.

**Cause,** confirmed with `strace` for Go. The program inherits the run's filter, but has no preloaded library to handle its traps. The filter spares only the addresses at which static programs live.
The legacy layout does not move a position-independent executable that has a loader, so its raw `rt_sigaction` came from `0x557944e1551b`, as a paged program's would.

**Not fixed.** These ways were only considered.

| Way | Why not |
|---|---|
| Spare those addresses too, and let each paged program guard its own with a further filter | Most programs lie there. The library of 0.6.0 would not guard them, and an unseen `fork` can give wrong bytes |
| Trap the static parent's `exec`, and put the library back | That parent has no handler either |
| Fail those calls in place of the trap | Go aborts on the error, and paged Go could start no child |

**Test,** expected to fail: `test_go_with_cgo_below_a_static_parent_that_empties_the_environment` in `tests/programs/behaviour/test_unpaged_descendants.py`.
