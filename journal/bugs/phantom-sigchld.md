# A restart during `fork` brought a `SIGCHLD` for an unknown child

**Found by** a model, testing 0.4.0. The signal named a pid that `fork` never returned. So did every `fork` that failed for want of the daemon's socket, or of descriptors.

**Cause.** A child that could not adopt its snapshot was reaped, and the fork was repeated. Its signal stayed.

**First fix.** The forking thread took the pending `SIGCHLD`, and sent a real child's again. Another thread could get the signal first, or the pid from `wait`.

**Wrong guess.** We argued that the rest had to be a limit, since a doomed child can be neither hidden nor cheaply saved. A check rejected that, and the second half was wrong.

**Fix.** A fork is never repeated. A child whose snapshot has gone [takes a later one](../resumed-forks.md). A hidden socket or too few descriptors fail the fork before there is a child.
A child that still cannot be served is killed, and `fork` returns its pid.

**Tests.** `test_forks_go_on_where_a_killed_daemon_left_them`, `test_the_host_daemon_is_killed`, `test_a_child_that_cannot_be_served_is_returned_and_killed`, and `test_it_runs_as_in_linux` with `overheard` and `starved`.
