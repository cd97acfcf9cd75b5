# `MADV_DONTFORK` memory needs room for the child (open)

**Found by** a model that tested 0.7.0.

**How it shows.** A program with 160 MiB of such memory, on two donors of 256 MiB, is refused its `fork` with `ENOMEM` and a message. The child would never have had that memory. Nothing is lost.

**Cause.** The snapshot clones every extent of the parent's, and the child releases those afterwards. The daemon does not know of the advice.

**A way to fix it,** which we read through and did not build. The process marks the extents that are wholly withheld, in a new field of the channel, and the snapshot passes over them.
So must everything that counts a fork's extents: the limits, the claim of room, the plan of moves that makes room, and the check that each extent has a clone.
The child's record must get none of their versions, which are copied by a rising mark that cannot skip an extent. One that it kept would be a lost page in a later mapping.
Its library must not keep such an extent as a spare, since that has no grant.

**Test.** `test_it_needs_no_room_for_the_child` in `tests/programs/behaviour/test_withheld_memory.py`, expected to fail.
