# After a donor's reboot, a forgotten host still took the room for repair

**Found by** a model, testing [the first fix](forgotten-host-takes-repair-room.md).

**How it showed.** A host was forgotten while its daemon was away, a donor rebooted, and another host was granted the room. The daemon returned and filled every donor. After a donor's death, 120 MiB of the other host stayed single.

**Cause.** For ten minutes after a host had seen a store go, any excess passed for the result of that loss. But a reboot leaves the fleet as large as it was.

**Fix.** A loss explains only as much as the fleet admitted before it.

That cured the test, but not the first case, which then failed without the reboot too. A log showed a second cause: the host had returned before the other's next heartbeat, so the donors still gave the other's count as zero. The host now also counts the others' copies on the donors.

**Cost.** On a fleet that has been overfull for more than ten minutes, a reboot no longer lifts the ceiling. Writes to extents without a complete copy wait for room.

**What remains.** By reading: if a donor has just been forgotten too, the returning host may fill the donors while the hosts' sum would have fitted the larger fleet. Grants that it has not yet heard of, or whose donors have not answered it yet, do not count.

**Test.** `test_a_forgotten_host_that_returns_leaves_the_others_their_room_for_repair` in `tests/faults/repair/test_room_for_repair.py`, with a case for each cause.
