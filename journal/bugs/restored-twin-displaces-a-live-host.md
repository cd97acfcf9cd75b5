# A host's backup, started elsewhere, freed the running host's pages

**Found by:** A model.

**How it showed.** An idle host's `state-dir` and `identity-dir` were copied, and later started on a second machine, which namespaces simulated. Donors refused the first, and its program got `SIGBUS`.

**Cause.** A state with no program was taken from anywhere. Once [starts followed the uptime](restored-state-repeats-numbers.md), even an old one outranked the running daemon.

**Fix.** A state from another boot of the kernel is always refused. So is one at another address, if its pid namespace cannot be seen or has programs that it lacks. The first attempt missed those programs, and a model found that. An operator's file in `state-dir` no longer counts as a program there.

**Cost.** An idle host's container that comes back at a new address must have its state removed.

**Since then,** [the kernel shows the running daemon](backup-twin-kills-programs.md), also to one in another container at the same address.

**Test.** `test_a_hosts_backup_is_refused_in_another` and `test_an_operators_file_is_no_program_of_another_pid_namespace` in `tests/faults/hosts/test_identity.py`.
