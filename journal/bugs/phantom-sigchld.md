# A restart during `fork` brought a `SIGCHLD` for an unknown child (partly open)

**Found by** a model, testing 0.4.0. The signal named a pid that `fork` never returned. So did every `fork` that failed for want of the daemon's socket.

**Cause.** A child that cannot adopt its snapshot is reaped, and the fork is repeated. Its signal stayed.

**Fix.** The forking thread takes the pending `SIGCHLD`. A real child's is sent again as it was. The kernel may also have merged a real child's with the unknown one's,
so if any child has news to be waited for, the signal is sent in that child's name.

**Cost.** Up to four system calls for each such child. A child that has been announced but not yet waited for may be announced again.

**Still open.** Another thread that does not block `SIGCHLD`, or that waits for it, gets the signal first.

| Idea | Why not |
|---|---|
| Make the child with no exit signal | Only `exec` and the parent's death change that signal, so a good child could not get it back |
| Ignore `SIGCHLD` meanwhile | The kernel would reap real children too |
| Let the child wait for the next daemon | Its userfaultfd has closed, so its absent pages and the protection of its clean ones are gone. The parent's other threads have moved on, so no second snapshot matches its local memory |

**Tests.** `test_a_restart_brings_no_signal_from_an_unknown_child` and `test_it_runs_as_in_linux[unforked-16M]`. Expected to fail: `test_it_runs_as_in_linux[overheard-16M]`.
