# A backup from an earlier boot left younger programs waiting

**Found** by a model, by reading.

**How it shows.** A host's `state-dir` and `identity-dir` are backed up. The daemon starts on an empty state, which begins a new [boot](../../docs/architecture.md#reboot), and serves a program. Both folders are then restored. The daemon starts, and the program waits at its next miss.

**Cause.** The folders agree, so the start looks for no other boot's programs. [The search for programs without a record](program-younger-than-the-state-waits.md) knows only this boot's name for channels.

**Fix.** That search covers all the host's boots, so such a program is killed, and the log says why. That became safe once [no daemon could start beside the real one](backup-twin-kills-programs.md).

**Cost.** The program is killed even if its state still exists elsewhere.

**Test.** The second case of `test_a_program_that_a_restored_state_lacks_is_not_left_waiting` in `tests/faults/hosts/test_copied_disks.py`.
