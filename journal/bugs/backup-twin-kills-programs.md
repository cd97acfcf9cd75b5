# A backup of a host's state, started beside the host, displaced it

**Found by:** A model, testing [the fix for an idle host's backup](restored-twin-displaces-a-live-host.md).

**How it shows.** Both of a host's folders are copied while its daemon is stopped. Later the copy starts in a container on the same machine, where the original's folders cannot be seen. It passes for a restored state, and the programs that began since are killed or lose their pages.
That takes a backup with a program's record, or the original's address.

**Cause.** [Starts follow the uptime](restored-state-repeats-numbers.md), so that a restored state repeats no number. An old state therefore outranks the running daemon, which it did not before.

**Fix.** [The kernel tells a new daemon](../host-identity.md#one-daemon-for-each-boot) that another of its host is running, in whatever container, and it does not start.

**Test.** `test_a_hosts_backup_is_refused_in_another` in `tests/faults/hosts/test_identity.py`.
