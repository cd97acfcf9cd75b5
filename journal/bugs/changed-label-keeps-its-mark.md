# A changed label could keep its mark

**Found by** a model, in 0.7.0. It flipped the low bit of each byte of 1,320 labels under a running donor. Six were not noticed, and their pages were then lost with the other copy.

**Cause.** A donor remembers 16 bits of each label, to spare itself the checksum of a page that it has seen intact. They were a hash of the *sum* of version and checksum, so changes that cancel went unseen.
The changed version was then believed. If it was later than the one wanted, the page counted as held, and no repair pulled it.

**Fix.** The two fields are hashed one after the other. That still misses one change in 65,536, so a mark no longer vouches for a version that is later than the one wanted: only the page's checksum does.
Marks live in the donor's memory, so no store changes.

**Cost.** An audit or a sync reads each page that has been written since it was asked for.

**Test.** `StoreTest.NoChangeToALabelPassesForALaterVersion`, with a change that cancels and one that keeps the new mark.
