# mimalloc 2.0 does not recognise its far blocks (open)

**Found by:** a model, testing 0.4.0.

**How it shows.** `mi_is_in_heap_region` says no, and `mold` prints warnings.

**Cause,** as read. Its map covers only low addresses, and far memory lies above 100 TiB.

**No fix has been built.** A lower window would serve it.

**Test,** expected to fail: `test_mimalloc_knows_its_own_blocks`, in `tests/programs/behaviour/test_demanding.py`.
