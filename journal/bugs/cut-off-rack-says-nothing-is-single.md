# Status vouched for two copies when all its seeds had forgotten the fleet

**Found by:** A model, as what is left of [an earlier fix](rebooted-rack-says-nothing-is-single.md).

**How it shows.** The only seed and one host reboot, and stay cut off from the rest for 10 s. Status finds only those two, and `single_copy_bytes` is 0 although other hosts' pages are single. It does show `TOO_FEW_DONORS`.
By reading, it is 0 for a moment too if seeds in two domains all reboot with a host.

**Cause.** Status knows only what its seeds lead to, and these have lost every trace of the others.

**Tried.** They look just like a new fleet with one domain. Giving null for every such fleet meant that one which is really so never showed 0.

**Fix.** Nodes [keep the members on disk](../members.md). The seed then names the silent nodes, and the total is null.

**Tests.** `test_nor_does_it_while_it_is_cut_off_with_a_rebooted_host` in `tests/faults/reports/test_unseen_nodes.py`, and `test_members.py` beside it.
