# In a local cluster, `forget` did not free a killed donor's memory

**Found by** a model, in the fix that gives a store a second name.

**How it showed.** The donor's whole size stayed in `/dev/shm` until `farfence down`.

**Cause.** `Fleet::retire` removed only the store's first name.

**Fix.** It removes both.

**Test.** `test_forgetting_a_dead_donor_clears_the_warning` in `tests/system/test_maintenance.py`.
