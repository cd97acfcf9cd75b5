# Neighbours can take the room for repair

**Open.** Found by a model, as what was left of [counting room that was not there](status-counts-room-that-is-not-there.md).

**How it shows.** A program takes all that it is granted, and one of three donors is killed. The host then has no room for repair, if the donors share a tmpfs that is smaller than their sizes together, or if other files have since filled their own.

**Cause.** That room is only counted. Hosts do not know which donors share it, and nothing keeps other programs from it. By reading, a shared cgroup does the same.

**Not tried.** Donors could take that memory in advance. Until then, give each a tmpfs of its own, and heed `NO_REPAIR_ROOM`.

**Test.** Both cases of `test_the_room_for_repair_is_safe_from` in `tests/faults/stores/test_competing_for_memory.py` are expected to fail.
