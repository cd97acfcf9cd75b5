# `ok-to-stop` and `drain` counted donors that a host could not reach

**Found** by a model, testing 0.4.0. A host was cut off from one of three donors. `ok-to-stop` allowed another to stop, which left the host one failure domain, so its writes waited.

**Cause.** The check counted the donors that answered the command, and not those that answered each host.

**Fix.** For each host with copies on the donor, the check is repeated among the donors that this host sees as up, with the room that other hosts leave there.

**Cost.** A rolling restart waits until the path is mended, or a donor is added.

**Test.** `test_a_donor_that_a_host_cannot_reach_is_of_no_use_to_it` in `tests/faults/repair/test_room_for_repair.py`.
