# A forgotten host that returned took the others' room for repair

**Found by:** A model.

**How it showed.** A host was forgotten by force while its daemon was away, and another host was granted its room. The daemon returned. When a donor then died, 56 MiB of the other host's pages stayed single.

**Cause.** The returning host asked for its copies again as a repair, which may fill a donor.

**Fix.** If the hosts together have more than the fleet would admit with every donor up, an extent without a complete copy gets only the latency class's ceiling. For ten minutes after a host has seen a store go, [the earlier fleet counts](forgotten-host-after-a-donors-reboot.md).
The first attempt missed the audit of an unwritten extent, which is itself a grant.

**Cost.** On a full fleet, the forgotten host's writes wait for room, and status shows `HOST_BLOCKED`. So can another host's, for extents that have no complete copy within reach, on a fleet that has stayed overfull since a donor was forgotten.

**Test.** `test_a_forgotten_host_that_returns_leaves_the_others_their_room_for_repair` in `tests/faults/repair/test_room_for_repair.py`.
