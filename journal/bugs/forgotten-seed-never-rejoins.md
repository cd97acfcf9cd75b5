# A forgotten seed never joined again

**Found** by a model, testing the fixes to 0.4.0, which has it too. A fleet's only seed is removed with `forget`, and later started again. It knew nobody and nobody called it, so status saw a fleet of one donor.

**Cause.** `forget` erased the address from each donor's directory, although it was a seed.

**Fix.** A forgotten seed is no longer listed, but is still called. **Cost:** a heartbeat a second from each donor, until the address leaves `seeds`.

**Test.** `test_an_only_seed_that_was_forgotten_can_join_again` in `tests/faults/repair/test_rescue.py`.
