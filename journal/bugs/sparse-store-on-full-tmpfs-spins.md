# A donor spun for ever on a sparse copy of its store

**Found by:** A model.

**How it showed.** A store was copied with `cp`, and another file took the room that this freed. The donor then answered heartbeats, but finished no audit and ignored `SIGTERM`.

**Cause.** Pages of empty labels had become holes. Reading a hole on a full tmpfs raises `SIGBUS`, which the donor took for a truncation, and so tried again.

**Fix.** A body that is loaded gets memory for its labels. Where there is none, it knows that they are empty, and leaves them alone until a write can back them.

**Later.** [A store that was cut short](cut-store-on-full-tmpfs-spins.md) did the same.

**Test.** `test_a_sparse_copy_of_a_store_is_served_from_a_full_tmpfs` in `tests/faults/stores/test_full_tmpfs.py`. Its first form used `fallocate --dig-holes`, and passed without the fix.
