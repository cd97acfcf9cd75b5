# A repeated fork leaked a pidfd

**Found by:** A model, by reading.

**How it showed.** `clone` with `CLONE_PIDFD` left a descriptor open for each child that could not join the host daemon.

**Cause.** Such a child is reaped unseen, but the kernel had already made its descriptor.

**Fix.** It is closed with the child.

**Test.** `test_it_runs_as_in_linux[pidfd-16M]`, in `tests/programs/behaviour/test_demanding.py`.
