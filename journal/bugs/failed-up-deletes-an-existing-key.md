# A failed `up`, and `down`, deleted a key that `up` had not made

**Found by** a model, testing the operator's tools. After `farfence keygen D/cluster.key`, an `up --dir D` that failed left no key.

**Cause.** `up` uses a key that it finds, and the cleaning up removed the key wherever it came from.

**Fix.** The cluster's record says whether `up` made the key, and only then is it removed. Older records do not say, so their key stays after `down`.

**Test.** `test_a_key_that_up_did_not_make_outlasts_a_failed_up_and_down`.
