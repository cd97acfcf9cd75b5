# Neighbours can take the room for repair

Found by a model, as what was left of [counting room that was not there](status-counts-room-that-is-not-there.md).

**How it shows.** A program takes all that it is granted, and one of three donors is killed. The host then has no room for repair, if the donors share a tmpfs that is smaller than their sizes together, or if other files have since filled their own.

**Cause.** That room is only counted. Hosts do not know which donors share it, and nothing keeps other programs from it. By reading, a shared cgroup does the same.

**Fix.** A donor [takes its whole size](../owned-memory.md), and lends only what it has taken. That was not enough by itself: hosts counted a donor that was short of memory as dead, and so kept no room back for another death. Now they do that only while it is still taking memory.

**Test.** Both cases of `test_the_room_for_repair_is_safe_from` in `tests/faults/stores/test_competing_for_memory.py`.
