# `down` removes a store that another cluster has taken over

**Found by:** A model.

**How it showed.** Two local clusters name one `store`, with no reboot between. While both donors are stopped, `down` of either removes it.

**Cause.** A store does not say whose it is, as [a state does](down-wipes-another-clusters-state.md).

**Fix.** None. The cluster would have to record each store's identity, which was not tried.

**Test.** An expected failure of `test_down_leaves_what_another_cluster_has_put_in_its_place` in `tests/system/test_up_down.py`.
