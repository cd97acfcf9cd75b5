# Grants were backed by shelved copies that had no memory

**Found** by a model that upgraded 0.4.0's sparse stores on a tmpfs with other files. Writing 100 MiB of granted memory took 23 s.

**Cause.** Every body in use counts as having memory until it has been checked. A grant trimmed the shelf by count, and got bodies that were mostly holes.

**Fix.** Before the shelf gives way, and while any body is unchecked, the shelved copies that lack memory are destroyed. Their bodies then get their memory or stop counting, before anything is granted.

**Cost.** All the sparse copies go at once, not only as many as are needed.

**Test.** `test_a_sparse_shelf_backs_no_grant` in `tests/faults/stores/test_competing_for_memory.py`.
