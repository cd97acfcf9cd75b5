# Any node can forget a host (open)

**Found** by a model, reading the protocol. Operators' commands need only the cluster key, which every node has. So root on any node can destroy a host's pages with `forget --force`, once no donor has heard that host for 10 s.

**Not fixed.** It takes a second key that only operators have, which every fleet would have to be given. With one key, a donor gets the same bytes from an operator as from anybody else, so it must obey both or neither.

**Considered.**

- Shelving a forgotten host's copies. Any holder of the key can also be a host, and take the shelf's room by grants.
- Obeying only commands from the donor's own machine. `forget` would then have to be run on every donor, which is another design of operation.

**Test.** `test_the_key_that_every_node_has_frees_no_hosts_pages` in `tests/faults/repair/test_after_a_loss.py` is expected to fail.
