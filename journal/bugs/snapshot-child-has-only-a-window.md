# With `--limit` at `--reserve`, a snapshot's child is slow (open)

**Found by:** a model, timing [Redis's snapshots](../owners.md).

**How it shows.** The child reads its heap at random through a window of 1.5 to 24 MiB, and a save took 14 to 53 s.

**Tried.** Pages that the child still shares cost no memory, so it was left to keep them. The test's child then never came to fetch its heap.
But a parent that rewrote 24 MiB under a limit of 32 left its run at 49 MiB, with nothing to bring it down, since the daemon does not see a parent's copies.
Ending the grace by the parent's count of faults was weighed, and not built. It would need polling, and would help neither a parent that writes nor a heap larger than the reservation.

**Why it stays.** The frames could come only from the owner's reservation, or from beyond the limit that the user set, and each breaks a promise. Its run's overdraft is no better, since pinned pages and stalled reads rely on it.

**Test,** expected to fail: `test_a_snapshots_child_has_room_to_work_when_the_limit_is_the_reservation`, in `tests/faults/cache/test_kept_reservations.py`.
