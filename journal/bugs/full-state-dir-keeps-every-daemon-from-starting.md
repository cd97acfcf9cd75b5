# On a full `state-dir`, one process kept every daemon from starting

**Found by** a model, in 0.7.0.

**How it showed.** Another program had filled the tmpfs, a `chmod` had changed the times of the host's file, and one process had over 1 GiB. Every start ended with "state-dir cannot hold its page table".

**Cause.** After any such change, a daemon fills the holes that a move may have left in page tables. It took the first 256 extents of a large process for holes, and one process's failure ended the start.

**Fix.** Only versions that were written must have room (`src/host/state/holes.h`). A process that lacks it waits alone, as a stuck one does. Status names it, and it is tried again each second.
A group of entries that is all zeros is marked as unused, which takes no room. The next daemon looks again unless this one got through every process.

By reading, the table of an ended process could also crash every start, if it named a donor that the host's file lacks. It is now removed unread.

**Cost.** None that we know of.

**Tests.** The last two of `tests/faults/hosts/test_room_in_state_dir.py`.
