# Neighbours can take the room for repair

Found by a model, as what was left of [counting room that was not there](status-counts-room-that-is-not-there.md).

**How it shows.** A program takes all that it is granted, and one of three donors is killed. The host then has no room for repair, if the donors share a tmpfs that is smaller than their sizes together, or if other files have since filled their own.

**Cause.** That room is only counted. Hosts do not know which donors share it, and nothing keeps other programs from it. By reading, a shared cgroup does the same.

**Fix.** A donor [takes its whole size](../owned-memory.md), and lends only what it has taken. That was not enough by itself: hosts counted a donor that was short of memory as dead, and so kept no room back for another death. Now they do that only while it is still taking memory.

The test then still failed once. A donor that had got no memory at all was left out of the sums, like one whose size is unknown, so the other two were filled as a fleet of two. Now it counts as a donor with no room.

**Test.** `test_a_donor_that_got_no_memory_does_not_pass_for_one_that_was_never_there`, and both cases of `test_the_room_for_repair_is_safe_from` in `tests/faults/stores/test_competing_for_memory.py`.
