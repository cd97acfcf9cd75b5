# Other users' programs failed as the daemon made its socket

**Found** by a model. Of 100 runs that waited through restarts, a few ended with "Permission denied".

**Cause.** The socket was bound under the umask, and opened to all only afterwards. Before that, its path was missing for a moment.

**Fix.** It is bound under a random name in the same folder, opened, and renamed over the last one once it listens. Changing the umask would have changed it for every thread.

**Cost.** `ss` shows the name that it was bound to. A daemon of 0.7.0 does not know the socket by that, so after going back it cannot hang up on the callers of a daemon that is stuck in the kernel.

**Test.** `test_other_users_can_call_the_socket_from_the_moment_that_it_appears` in `tests/faults/hosts/test_supervision.py`.
