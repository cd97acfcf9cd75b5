# Changing `state-dir` freed living programs' pages

**Found** by a model, testing 0.4.0. After a restart with another `state-dir`, donors freed everything. With the old setting back, they
refused the daemon for good.

**Cause.** An empty directory passed for a reboot.

**Fix.** A daemon that does not go on from the last start's state looks through `/proc` for this host's channels, and refuses to start while
another boot's are mapped. A copy of the state is as dangerous, since it would give old versions and repeat nonces. It is refused while the
original exists, or if a later daemon has run. A state that is copied in use, and whose original is then deleted, is not noticed.

**Cost.** Such a start reads every process's mappings, and a refusal takes a second, in case the programs are just ending.

**Tests.** `test_state_dir_changes_only_once_its_programs_have_ended`, `test_a_state_may_be_moved_but_not_copied` and
`test_a_host_with_a_new_address_and_state_can_go_back` in `tests/faults/hosts/test_identity.py`.
