# Nodes that were forgotten at once came back

**Found** by a model, testing 0.4.0. Three `forget`s ran together on a local cluster, and the next `up` started two of the donors again.

**Cause.** Each saved the copy of `cluster.json` that it had loaded for its survey, without the lock of `up` and `down`.

**Fix.** Every writer holds `LocalCluster::take_charge` from before it reads the record. `forget` also leaves the store of a node that was started meanwhile.

**Cost.** `forget` waits for an `up` or `down` that is under way, and like them needs the cluster's owner.

**Test.** `test_nodes_that_are_forgotten_at_once_all_stay_forgotten` in `tests/system/test_cluster_record.py`.
