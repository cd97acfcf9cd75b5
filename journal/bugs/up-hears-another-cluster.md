# `up` took another cluster's nodes for its own

**Found by:** A model, testing the unchanged programs.

**How it showed.** With the same key and addresses as a running cluster, it reported success, though no node had started.

**Cause.** Any answer from a node's address counted.

**Fix.** A node that it has started must answer with the child's pid.

**Cost.** None.

**Tests.** `test_up_takes_no_other_clusters_answers_for_its_own`, in `tests/system/test_cluster_record.py`.
