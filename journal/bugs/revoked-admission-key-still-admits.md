# A revoked admission key still admits donors (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** `trust --revoke OLD`, in place of `--remove`, printed "OLD is revoked". A donor with a key from OLD then joined, and got copies.

**Cause,** by reading. `changed` (`trust.cpp`) takes any eight digits for a donor's key, and `Trust::check` compares them only with those.

**Lead.** No fix has been tried. Refuse the name of an admission key, as the opposite slip is refused.

**Test.** `test_an_admission_key_that_is_called_revoked_admits_nobody`, in `tests/faults/network/test_replacing_the_admission_key.py`, is expected to fail.
