# `down` in a copy of a cluster's directory ended the original

**Found by:** A model, testing the unchanged programs.

**How it showed.** The original's nodes were stopped, and its stores removed.

**Cause.** The record named the runtime directory, and nothing led back.

**Fix.** `up` and `down` refuse if the directory that a running node holds open, or else that of the last `up`, is another and still has the record. So moving it still works.

**Cost.** None. A directory that was moved and then copied is not told from its copy while no node runs.

**Tests.** `test_a_copy_of_the_directory_has_no_power_over_the_cluster`, in `tests/system/test_cluster_record.py`.
