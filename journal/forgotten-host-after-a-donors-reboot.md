# After a donor's reboot, a forgotten host still took the room for repair

**Found by** a model, testing [the first fix](forgotten-host-takes-repair-room.md).

**How it showed.** A host was forgotten while its daemon was away, a donor rebooted, and another host was granted the room. The daemon returned and filled every donor. After a donor's death, 120 MiB of the other host stayed single.

**Cause.** For ten minutes after a host had seen a store go, any excess passed for the result of that loss. But a reboot leaves the fleet as large as it was.

**Fix.** A loss explains only as much as the fleet admitted before it.

**Cost.** On a fleet that has been overfull for more than ten minutes, a reboot no longer lifts the ceiling. Writes to extents without a complete copy wait for room.

**What remains.** By reading: if a donor has just been forgotten too, the returning host may fill the donors while the hosts' sum would have fitted the larger fleet.

**Test.** `test_a_forgotten_host_that_returns_leaves_the_others_their_room_for_repair[after a reboot]` in `tests/faults/test_repair_room.py`.
