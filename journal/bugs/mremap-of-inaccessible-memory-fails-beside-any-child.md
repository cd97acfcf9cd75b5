# `mremap` of inaccessible memory failed beside any child

**Found by** a model that tested 0.7.0, in which it was new.

**How it showed.** A program wrote a block, made it `PROT_NONE`, forked, and moved it. The call failed with `EBUSY` after two seconds. So it did if only the child had closed its copy.

**Cause.** Before a move, the daemon [gives each child its own copy](mremap-after-fork-loses-a-read.md) of changed pages by reading them there, which fails where the child may not read. 0.7.0 began to leave changed pages in the cache when they are closed.

**Fix.** No child keeps a closed page that it shares. The parent writes closed pages back before it forks, a new child does so with the locked ones that are left, and an `mprotect` that closes inherited pages writes them back first.
Writing to the child's page through `/proc/PID/mem` would copy it too, but could undo a write of the child's own.

**Cost.** The first `fork` after changed pages were closed waits for their write-back, as the `mprotect` did in 0.6.1. A child's first closing of inherited pages waits likewise.
At first the `fork` waited without limit, with libc's locks held, which a model showed beside a dead donor. It now leaves the rest to the child once a step has taken a second (`test_a_fork_with_closed_pages_is_refused_while_no_write_can_leave`).
Another model capped the paging rate, and other threads' `malloc` waited for 18 s. The write-back now comes before libc takes its locks (`test_other_threads_allocate_while_closed_pages_leave_for_a_fork`).
A call on the closed mapping itself waits with the fork, as beside any long call: 11.5 s for 64 MiB at 40 Mbit/s, and 0.35 s with no cap.
Pages that another thread or a handler of `pthread_atfork` closes after that can still be shared, as in 0.7.0.

**Test.** `test_they_move_beside_a_child` in `tests/programs/behaviour/test_closed_pages.py`.
