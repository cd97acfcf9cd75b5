# Any node could forget a host

**Found** by a model, reading the protocol. Operators' commands needed only the cluster key, which every node has. So root on any node could destroy a host's pages with `forget --force`, once no donor had heard that host for 10 s.

**Fix.** [Operators have keys of their own](../operators-keys.md).

**Test.** `test_the_key_that_every_node_has_frees_no_hosts_pages` in `tests/faults/repair/test_after_a_loss.py`, and `Admin.OnlyAnOperatorWhoIsListedJustThenChangesAnything` for the node's side.
