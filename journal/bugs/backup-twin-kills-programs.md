# A backup of a host's state, started beside the host, displaces it (open)

**Found by:** A model, testing [the fix for an idle host's backup](restored-twin-displaces-a-live-host.md).

**How it shows.** Both of a host's folders are copied while its daemon is stopped. Later the copy starts in a container on the same machine, where the original's folders cannot be seen. It passes for a restored state, and the programs that began since are killed or lose their pages.
That takes a backup with a program's record, or the original's address.

**Cause.** [Starts follow the uptime](restored-state-repeats-numbers.md), so that a restored state repeats no number. An old state therefore outranks the running daemon, which it did not before.

**Still open.** Undoing that would bring back a loss that takes only a plain restore. The two refusals that were added tell the copy from the original by its kernel, or by its address and lack of programs. Neither can tell this one from a host whose `listen` was changed.

**Test.** `test_a_hosts_backup_is_refused_in_another` in `tests/faults/hosts/test_identity.py`, expected to fail with a program.
