# With `--limit` at `--reserve`, a snapshot's child is slow (open)

**Found by:** a model, timing [Redis's snapshots](owners.md).

**How it shows.** The child reads its heap at random through a window of 1.5 to 24 MiB, and a save took 14 to 53 s.

**Why it stays.** No fix was built. The frames could come only from the owner's reservation, or from beyond the limit that the user set, and each breaks a promise. Its run's overdraft is no better, since pinned pages and stalled reads rely on it.

**Test,** expected to fail: `test_a_snapshots_child_has_room_to_work_when_the_limit_is_the_reservation`, in `tests/faults/test_kept_reservations.py`.
