# Room in `state-dir` that a large process was owed went to others

**Found by** a model, in 0.7.0. Another found by reading that a process which had shrunk to 1 GiB was owed nothing.

**How it showed.** On a tmpfs of 16 MiB, one program mapped 2 GiB, and others then mapped 900 MiB each until they were refused. The first one's writes waited until another program ended.

**Cause.** The account knew only processes of over 1 GiB. A smaller one passed the check, and then took up to 2 MiB that nobody had counted. New page tables and runs' records took room unasked.
The sum also counted entries by the extent, though they take room by the page, and read the free room before the debts.

**Fix.** `OwedRoom::ask` in `src/host/state/table_room.cpp` is the only way to get room, for extents, page tables and runs alike. Every process is owed what its extents need, less what its file has.
A request counts only once it is granted, so one that is too large no longer gets others refused meanwhile.

**Cost.** A mapping that needs new extents makes three calls of `fstat` and one of `fstatfs`, beside its round trip to the donors. That was not timed. While `state-dir` has less room than is owed, new runs and forks are refused.

**Test.** `test_small_processes_and_new_ones_leave_what_is_owed` in `tests/faults/hosts/test_room_in_state_dir.py`.
