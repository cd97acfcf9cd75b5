# mimalloc 2.0 does not recognise its far blocks (open)

**Found by:** a model, testing 0.4.0.

**How it shows.** `mi_is_in_heap_region` says no, and `mold` prints warnings.

**Cause,** as read. Its map covers only low addresses, and far memory lies above 100 TiB.

**No fix has been built.** It asks for a low address by a hint, which Linux need not follow either.

| Idea | Why not |
|---|---|
| A window below 20 TiB | The address sanitizer's shadow takes the first 16. Under `ulimit -s unlimited` libraries lie just above 20 TiB, as we saw, and with 32 random bits anywhere from 5. The loader's calls in the window would kill the program |
| Follow the hint | The whole heap of every program on mimalloc would be local |

**Test,** expected to fail: `test_mimalloc_knows_its_own_blocks`, in `tests/programs/behaviour/test_demanding.py`.
