# A failed `up` left a store behind

**Found by:** A model, testing the unchanged programs.

**How it showed.** A store at a path of the user's choice kept its memory.

**Cause.** Only the runtime directory was removed.

**Fix.** The stores that did not exist before are removed too.

**Cost.** None.

**Tests.** `test_a_failed_up_removes_the_store_that_it_made_elsewhere`, in `tests/system/test_cluster_record.py`.
