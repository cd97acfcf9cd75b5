# A failed `up` left a state that made the next one fail

**Found by:** A model.

**How it showed.** Two hosts were given one `state-dir`. The corrected `up` then said that `identity.key` was missing.

**Cause.** The failed one removed the identity, but not the state that was made with it.

**Fix.** A cluster that removes an identity first discards the state that it founded.

**Test.** `test_a_failed_up_leaves_no_state_elsewhere` in `tests/system/test_up_down.py`.
