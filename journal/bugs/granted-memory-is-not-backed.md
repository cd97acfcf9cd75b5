# Granted memory was not backed

**Found** [earlier](../full-tmpfs.md), and shown again by a model that tested 0.4.0. Another program fills the tmpfs of every donor that has room, and writes to memory that was already granted wait.
In a cgroup that the other program shared, the kernel killed the donor instead.

**Cause.** A grant was a claim that only other donors respected. Memory was taken at the first write.

**Fix.** A store has memory for as many bodies as it has copies, clones included, by `fallocate`. It first compares the request with what its machine and cgroups have free, since a cgroup answers an excess with a kill.
Unused bodies keep their memory through a restart. The ledger of claims is gone.

| Tried | Result |
|---|---|
| Taking the donor's whole size at its start | Rejected on paper: donors that share a machine, as in every test, would not fit |
| Taking it in the thread that serves the grant | Linux clears each page, at 1.5 GiB/s here, and writes would queue behind that. Now only four extents are taken there. For more, the host is told to ask again |
| Taking only what is granted | A `fork` of 1 GiB took 670 ms |
| Keeping as much again as is *written* | Still 700 ms, since much of that program had never left the cache |
| **Keeping as much again as is committed, while memory is ample** | 22 ms. In a fleet that is half full, that is the whole donor |

**Cost.** A donor uses up to twice what it has granted, written or not, within its size. So a program that maps much and touches little costs its whole mapping. A fleet that has nothing ready is slow to grant:

| Three donors on four shared cores; medians of three or four | Before | After |
|---|--:|--:|
| First `mmap` of 64 MiB | 3 ms | 42 ms |
| First `mmap` of 2 GiB | 15 ms | 1,090 ms |
| `fork` of 1 GiB, 1.5 s after the last | 23 ms | 22 ms |

**Left.** The room for repair is taken only while memory is ample. If another program pushes a shared cgroup past its limit, the kernel chooses whom to kill, and the systemd unit exempts the donor.

**Tests.** `test_granted_memory_can_be_written_after_another_program_has_filled_the_tmpfs` in `tests/faults/repair/test_room_for_repair.py`, the two tests of another program in the cgroup in `tests/system/test_limits.py`,
and `WhatWasGrantedCanBeWrittenOnAFullFileSystemEvenAfterARestart`. The first of those two replaces a test that lowered a limit below memory that was granted and not yet taken, of which there is none now.

**The first reproduction's premise is gone.** It filled the tmpfs with one `fallocate` of the room that it had just measured, which fails now that donors take memory meanwhile. With a filler that takes every block as it comes free, it passes.
The first test above replaces it. A model that did not write the fix found it as strict: the same 128 MiB are granted, and the tmpfs is filled to the last block. It writes one page in 16, and the unit test writes every page.
