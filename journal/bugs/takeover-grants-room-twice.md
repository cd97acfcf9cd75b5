# During a takeover, a run passed its limit, or took the room that is kept for repair

**Found by** a model that tested 0.7.0. After a plain reload, a run with `--commit-limit 101G` had 130 GiB. Another took a neighbour's reserved room, the neighbour then took the room for repair, and 20 GiB kept one copy after a donor's death.

**Cause.** A process's calls waited only for its own rebuild. But a limit counts a whole run or user, and reserved room and the room owed in `state-dir` count the whole host. Each of those sums grows as other processes are restored, so a small process that was done early saw them too low.

**Fix.** No allocation, fork or first write is granted or refused room until the daemon has restored every process (`Charge::counts_are_whole`). Faults, discards and write-back go on as before.
A process that is stuck in the kernel does not hold that up, since its extents are counted from its record.

Waiting only for a run's own processes would not do: services are served before jobs have even been found, and both count for their user and their host.

**Cost.** After a takeover, a call that needs new room waits as long as a new process does, and no longer only for its own process. With `--commit touch`, so does the first write to an extent.

**Tests.** `tests/faults/hosts/test_takeover_counts.py`, for a run's limit and a user's.
