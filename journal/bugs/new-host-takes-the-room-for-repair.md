# A host that boots after a loss takes the room for its repair

**Found by** a model, in 0.6.0.

**How it shows.** Two of three full donors reboot while the only host is paused. A new host is granted the emptied room, and the first one's pages then keep one copy.

**Cause.** Hosts [count lost copies](repair-room-taken-by-another-host.md) only for ten minutes after they have seen a store go, and the new host has seen none go. A host likewise keeps nothing back for a donor that it has not heard of, and [a little too little](../reserved-room.md#what-is-left) beside a new reservation. Those two have no test.

**Fix.** Donors tell each other their store's identity, and so see a loss at once. They then tell every host that repairs are due, until all the others have said that their extents are safe. So the hosts' counts hold back the room, also for a host that stays paused beyond ten minutes.

**Cost.** Two words in heartbeats.

**What is left.** A count is [as old as its host's last heartbeat](newest-memory-has-no-count.md). So what a host committed in the 2 s before it was paused is protected only by the ceiling, which keeps room for one lost donor and not for two.
The test therefore waits for a heartbeat before it pauses the host. A donor that restarts forgets the counts of hosts that are away. The last two points under the cause are as they were.

**Test.** `test_a_host_that_boots_after_a_loss_leaves_a_paused_hosts_runs_their_room_for_repair` in `tests/faults/repair/test_room_of_runs.py`.
