# An `identity-dir` from a backup shut its host out

**Found** by a model, testing 0.4.0. Every donor refused the host for good, while `status` said OK and no log said anything.

**Cause.** Starts were counted in a file there, donors refused a lower count, and the host dropped the refusal unread.

**Fix.** Donors see no count that is kept on disk. Boots are random, and incarnations are counted in the state, from a random start.
Versions and copies' ids begin again with each boot, as before, but the old boot's copies are freed before the new one is let in, and each
process has a new random key, so no nonce repeats under one key. A refusal that lasts is logged by the host, and shown as `HOST_REFUSED`.

**Cost.** One more heartbeat to each donor after a reboot.

**Tests.** `test_a_machine_boots_from_a_backup` in `tests/faults/hosts/test_identity.py`.
