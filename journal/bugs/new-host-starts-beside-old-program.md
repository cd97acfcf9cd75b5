# A new host daemon started beside a program of 0.4.0

**Found** by a model, testing the upgrade. With the old state out of the way, 0.5.0 began a new boot beside a program that had been missed. Donors that went back to 0.4.0 then erased that program's pages.

**Cause.** The daemon looked only for channels with 0.5.0's name. The manual also said to remove the state, without which there is no way back.

**Fix.** A daemon with no state also looks for the name that 0.3.0 and 0.4.0 gave their channels. Any user can imitate that one, so it counts only if such a release was the last to write to `identity-dir`. The manual says to rename the state.

**Test.** `test_a_daemon_does_not_start_beside_an_earlier_releases_program` in `tests/faults/hosts/test_identity.py`, with a stand-in for the program. The finder's script, which runs the real 0.4.0, now passes.

**Since 0.6.0** a new boot frees nothing, so this check and its test are gone.
