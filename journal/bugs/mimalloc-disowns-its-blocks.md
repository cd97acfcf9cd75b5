# mimalloc 2.0 does not recognise its far blocks (not ours)

**Found by:** a model, testing 0.4.0.

**How it shows.** `mi_is_in_heap_region` says no, and `mold` prints warnings. Allocating and `mi_free` are right, but `mi_cfree` skips a disowned block, and so leaks it.

**Cause.** Version 2.0.9 keeps a map of its segments below 20 TiB only (`MI_MAX_ADDRESS` in `segment-cache.c`), and far memory lies above 100 TiB. It asks for a low address by a hint, which Linux need not follow.

**Why the fault is mimalloc's.** It does the same without farfence. It gives no hint for a block of over 1 GiB, so Linux put one of 2 GiB at `0x7f18b0010000`, and the function said no.
Its header calls the function experimental. By their source, 2.1.2 also looks in its arenas, and 2.1.7 widens the map, for that project's issue 881.

| Idea | Why not |
|---|---|
| A window below 20 TiB | The address sanitizer's shadow takes the first 16. Under `ulimit -s unlimited` libraries lie just above 20 TiB, as we saw, and with 32 random bits anywhere from 5. The loader's calls in the window would kill the program |
| Follow the hint | The whole heap of every program on mimalloc would be local |
| Replace the function | `mold` and others link mimalloc statically, and an answer by address would claim other allocators' far blocks |

**Test.** `test_mimalloc_disowns_a_far_block_only_where_it_disowns_a_native_one_as_high`, in `tests/programs/behaviour/test_demanding.py`. Natively it takes the low addresses away, and the same small block must then get the same answer as a far one.
