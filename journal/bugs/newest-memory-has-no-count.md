# No room is held for what a paused host allocated last (open)

**Found by** a model, while it fixed [a wider form of this](new-host-takes-the-room-for-repair.md).

**How it would show.** A host fills three donors, and is paused at once. Two of the donors reboot, and a new host is granted a little of their room. Some of the first host's memory then lacks a copy.
It has not been seen: the test passed in six of six runs.

**Cause,** read from the code. Donors hold room back by each host's count of its extents. That comes in heartbeats, so it can be 2 s old.

**Test,** expected to fail: `test_a_host_that_boots_after_a_loss_leaves_a_paused_hosts_runs_their_room_for_repair[False]` in `tests/faults/repair/test_room_of_runs.py`.
