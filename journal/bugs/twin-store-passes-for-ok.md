# A donor on a copy of another's store passed for OK

**Found** by a model, testing the fixes for 0.5.0. Hosts never used such a donor, while status counted its room and named no problem.

**Cause.** Hosts know a donor by its store, and took the second for another address of the first. The new test then showed that they never asked there again, even once that donor had been emptied.

**Fix.** Status shows `STORE_SHARED`. A list of donors changes when a store does, and hosts then ask its further addresses again.

**What is left.** Twins that have one name too show only as `NAME_SHARED`.

**Test.** `test_a_donor_on_a_copy_of_anothers_store_is_named_and_is_used_once_it_is_emptied` in `tests/faults/stores/test_backups.py`.
