# A takeover with a broken key file trusted a revoked donor again

**Found** by a model. The successor wrote pages to that donor, and counted them as copies.

**Cause.** It fell back on the keys of its own start, which could be months old. It had the addresses of names from then too. It also took a file that trusts no admission key, which a running daemon refuses.

**Fix.** The daemon leaves each change of its keys [to its successors](../legacies.md) before that takes effect. A successor begins with those, and follows the file as the daemon would have.

**Cost.** A daemon of 0.7.0 leaves nothing, so the bug lasts until a host's first reload or restart.

**Test.** `test_a_revoked_donor_stays_out_though_the_key_file_is_spoilt`, `test_a_successor_lets_no_file_end_the_checking_of_donors` and `test_a_successor_has_the_last_addresses_of_names` in `tests/faults/hosts/test_legacies.py`.
