# A fork into a new PID namespace failed for good after an outage

**Found by** a model, testing the fixes that followed 0.4.0, which has it too. With 30 processes that had called `unshare(CLONE_NEWPID)`, most forks that waited through a restart of the host daemon failed with `ENOMEM`.

**Cause.** A new daemon served each process as it took it over, but listened only after the last. So the child found no socket and exited, and the fork was repeated.
That child had been the namespace's init, after whose death Linux refuses every other.

**Fix.** The daemon listens before it takes anything over, and callers queue until it opens the door. Such forks are no longer repeated at all.

**Cost.** A program that attaches meanwhile waits for the takeover, where the library used to answer that no daemon was there.

A daemon that died in the middle of such a fork made it fail too, until forks were [resumed](../resumed-forks.md).

**Test.** `test_a_fork_into_a_new_namespace_outlasts_an_outage`.
