# A long network cut kills a program that once forked

**Found by** a model, in 0.6.0.

**How it shows.** A program fills its memory, and runs one short helper. Later its host is cut off, and it changes one byte. It gets `SIGBUS` after 74 s. Without the helper it waits for the network, as promised.

**Cause,** read from the code. The extent is [still marked as shared](shared-blocks-never-move.md), so the write needs an answer from donors, though it needs no room. `WriteRoom::note_refusal` gives up on that after 60 s.

**Fix.** A child gets [room of its own](../room-for-children.md), and the parent keeps its room. So a rewrite asks no donor.

**Test.** `test_a_rewrite_waits_through_a_long_cut_though_the_program_once_forked` in `tests/faults/sharing/test_room_after_forks.py`.
