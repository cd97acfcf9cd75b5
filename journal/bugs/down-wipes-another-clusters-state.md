# `down` erased another cluster's page tables

**Found by:** A model.

**How it showed.** A cluster with a `state-dir` of its own died in a reboot. A second used the same path. While its daemon was stopped, `down` of the first emptied it.

**Cause.** [An earlier fix](down-leaves-a-custom-store.md) took whatever was unlocked for its own.

**Fix.** Nothing is discarded once the cluster's directory in `/dev/shm` has gone, and a state only if the node's key founded it.

**Test.** `test_down_leaves_what_another_cluster_has_put_in_its_place` in `tests/system/test_up_down.py`.
