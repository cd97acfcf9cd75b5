# A donor that missed a move refused the host

**Found** by a model, testing the fixes for 0.5.0. A donor was stopped while a host changed its address and rebooted. It then refused that host
for good, and kept its old room.

**Cause.** The daemon compared its site with its last start's, and the donor with the last that it had heard.

**Fix.** A boot remembers the 16 before it, each with the incarnation at which it ended. The heartbeat gives that number for the boot that the
donor names. A donor that does not hear that boot, and has seen no later incarnation of it, frees it whatever its home.
Keeping the first home for good, or naming earlier homes, was rejected: a clone at an address that the host had left would then free its pages.

**Cost.** 8 bytes in a heartbeat. A donor that is away for a move and more than 16 reboots still refuses the host, until its store is removed.

**Tests.** `test_a_donor_misses_a_hosts_moves_and_reboots` and `test_a_clone_at_the_address_that_a_host_has_left_frees_nothing` in
`tests/faults/hosts/test_identity.py`, and `ABootEndsAtAnotherHomeOnlyIfItHasNotJoinedSinceThatEnd` in `src/donor/store/store_test.cpp`.

**Since 0.6.0** [each boot is an owner of its own](../host-identity.md), so this rule is gone, and the tests ask only that the host is served and no page freed.
