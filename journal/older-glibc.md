# The preload library loads under glibc 2.28

## The problem

A container brings its own libc. Red Hat 8 has 2.28, Debian 11 and Ubuntu 20.04 have 2.31, and Red Hat 9 has 2.34. Built on Debian 12, the library named
six symbols of 2.32 to 2.35, so the loader stopped in all of them. Before 2.34, threads and mutexes also lie in `libpthread.so.0`, which a program need not load.

## The symbols

| Option | Result |
|---|---|
| Build against an old libc | Not built. It needs a second toolchain in every build |
| Weak references | Not enough alone: the linker still records the version, and the loader demands that |
| Look each up in libc's table | Not built. It finds libc's own copy of a variable, not the one that the executable may have taken over |
| **Weak references with an empty version** (`.symver name, name@`) | Works with GCC and Clang, and costs a newer libc nothing |

`strerrordesc_np` is replaced by the table that glibc keeps for old programs. `strerror` would translate, which the evictor cannot do without thread-locals.

## libpthread

It has the stores to the pending robust mutex, a thread's first and last calls, and `pthread_sigmask`. So it must be there from the start, and is diverted like libc.

To link the library against it looked simplest, and is wrong. Both ask to be initialised first, and the loader grants that to the one that it loads last.
That would be libpthread, and every other library's constructor would then run before ours. So `LD_PRELOAD` names libpthread, and then our library, which calls libpthread's initialiser itself.
The launcher adds it only if the program's loader is older than 2.34. A process that finds another order refuses to start.

## What the behaviour cases found

Their objects are linked again against conda-forge's copies of Red Hat's 2.28 and 2.34. Of 306 cases:

| Finding | Outcome |
|---|---|
| 2.28 was refused. Its code shares a segment with its tables, which were decoded as a first and a last function | The search covers only what lies between those functions' bounds |
| On both, a thread with all signals blocked died in a priority-inheriting mutex. That compiler moves `FUTEX_LOCK_PI` straight to `%esi` | The search knows that form |
| Without `_dl_find_object`, jemalloc's purges are not recognised | Left. They are ordinary discards, and cost only time. `dl_iterate_phdr` takes a lock, which an allocator's call must not |
| On 2.28 a new thread does not inherit the seeming block of `SIGSYS` | Left. libc sets a new thread's mask itself only from 2.32 |

No other build between 2.28 and 2.34 was run. One whose calls cannot all be found is refused, as any other is.
