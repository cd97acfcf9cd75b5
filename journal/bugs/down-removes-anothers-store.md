# `down` removes a store that another cluster has taken over

**Found by:** A model.

**How it showed.** Two local clusters name one `store`, with no reboot between. While both donors are stopped, `down` of either removes it.

**Cause.** A store does not say whose it is, as [a state does](down-wipes-another-clusters-state.md).

**Fix.** A store now bears [a claim](../store-format-3.md). `down` removes only one that its own donor opened last, and a donor refuses another fleet's.

**Test.** `test_down_leaves_what_another_cluster_has_put_in_its_place` and `test_down_leaves_a_file_that_is_no_store_or_is_anothers` in `tests/system/test_up_down.py`.
