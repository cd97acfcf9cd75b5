# With `--limit` at `--reserve`, a snapshot's child was slow

**Found by:** a model, timing [Redis's snapshots](../owners.md).

**How it shows.** The child reads its heap at random through a window of 1.5 to 24 MiB, and a save took 14 to 53 s.

**Tried.** Pages that the child still shares cost no memory, so it was left to keep them. The test's child then never came to fetch its heap.
But a parent that rewrote 24 MiB under a limit of 32 left its run at 49 MiB, with nothing to bring it down, since the daemon does not see a parent's copies.
Ending the grace by the parent's count of faults was weighed, and not built. It would need polling, and would help neither a parent that writes nor a heap larger than the reservation.

**Fix.** The owner's relatives may pass the limit by their run's [headroom](../headroom.md). They get real frames for that, so the overdraft is still there for pins.

**Test.** `test_a_snapshots_child_has_room_to_work_when_the_limit_is_the_reservation`, in `tests/faults/cache/test_kept_reservations.py`.
