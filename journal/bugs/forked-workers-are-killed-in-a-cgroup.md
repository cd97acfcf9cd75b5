# Forked workers that wrote got their run killed by its cgroup

**Found by:** a model, testing 0.5.0.

**How it showed.** In a cgroup of 256 MiB, at 1 Gbit/s, a program with 120 MiB of local memory and 10 of far memory forked 24 workers that rewrote the latter. The kernel killed some in 4 runs of 4.

**Causes.** A page that relatives share counted once for each, so the local memory seemed to vanish, and its room went to the children. A new child also got frames that its elders had yet to give up.
And each child could have 4 MiB of copies beyond its frames, however many there were.

**Fix.** A child's pages count as its own only as far as it has written or fetched them. It gets frames only within what the run has left in the cgroup, and the children divide what is kept there for copies.

**It came back** as `small-workers-overfill-a-cgroup`, once processes attached late and a first block of 10 MiB stayed local. The same program was then killed in most runs, and with `--attach at-once` in none of 6.
Rationing the children's copies, and bounding their outboxes, were tried before that was understood, and changed nothing.
A process now attaches before it would pass 9 MiB. What is left is [a limit](../small-processes.md#its-memory): each worker may copy that much locally, as it may its stack, and its cgroup must hold that.

**Tests.** `test_workers_that_write_are_paged_in_a_cgroup_that_is_half_full_of_local_memory` and the next, in `tests/faults/cache/test_headroom.py`.
