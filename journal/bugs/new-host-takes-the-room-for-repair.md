# A host that boots after a loss takes the room for its repair (open)

**Found by** a model, in 0.6.0.

**How it shows.** Two of three full donors reboot while the only host is paused. A new host is granted the emptied room, and the first one's pages then keep one copy.

**Cause,** read from the code and not confirmed. Hosts [count lost copies](repair-room-taken-by-another-host.md) only for ten minutes after they have seen a store go, and the new host has seen none go. A host likewise keeps nothing back for a donor that it has not heard of, and [a little too little](../reserved-room.md#what-is-left) beside a new reservation. Those two have no test.

**Test,** expected to fail: `test_a_host_that_boots_after_a_loss_leaves_a_paused_hosts_runs_their_room_for_repair` in `tests/faults/repair/test_room_of_runs.py`.
