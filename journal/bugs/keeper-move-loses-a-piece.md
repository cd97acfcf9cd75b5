# A kill during a store's move lost 2 MiB

**Found by** a model, by reading. We reproduced it with `strace`, which made the writes fail for lack of room.

**Cause.** A nameless store is moved to its path as its donor stops. With no room for one more piece, the piece was punched out first, and lived only in the donor's memory while it waited.

**Fix.** Only what has been written is punched out. The first room comes from the pages of the owners' table that are all zeros, about 1 MiB.

**Cost.** On a full tmpfs the move goes in steps of that size. If another program takes the room, it waits, as before.

**Tests.** `test_donors_are_killed_while_their_moves_wait_for_room`, and `TmpfsTest.AFullStoreMovesBackToItsPathOnAFullFileSystem` on a tmpfs that is really full.
