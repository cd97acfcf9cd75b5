# A host that had moved was listed twice

**Found by** a model that tested the commands beside moving hosts.

**How it showed.** One donor missed a host's change of address. Status then showed a second `host0` as down. Once the daemon had stopped, it showed `host0` and `host0@IDENTITY`, just as after a machine is replaced. The manual says to forget the latter, and that freed the pages of programs that were only waiting for their daemon.

**Cause.** A survey makes a node of every address that a donor lists, and then gives each identity to one of them. The other stayed, as a silent host without an identity.

**Fix.** Such a node is dropped if every identity that anybody ties to its address has a node already.

**Test.** `test_a_host_that_has_moved_is_not_listed_beside_itself` in `tests/faults/reports/test_forgetting.py`.
