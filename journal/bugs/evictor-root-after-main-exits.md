# The evictor stayed root once the first thread had ended

**Found by** a model, testing the fixes that followed 0.4.0. With the library alone, `main` left by `pthread_exit` and a worker dropped root. The evictor also kept groups that `setgroups` alone had dropped.

**Cause.** It looked only at the first thread, and not at its supplementary groups.

**Fix.** Once that thread has ended, it looks for another that lacks `CAP_SETUID`, and takes the owner of its directory in `/proc`. Opening that thread's status would be simpler,
but root's evictor would then need `openat`, by which a program could read outside its `chroot`. It drops its own groups when the first thread's change.

**Cost.** One more descriptor. A root program whose first thread has ended pays a `capget` for each thread, at most ten times a second.
In such a program the evictor sees only effective ids, and drops its groups only with a change of those.

**Tests.** `test_it_follows_after_the_first_thread_has_ended` and `test_it_gives_up_supplementary_groups`.
