# A filter that comes just as an assistant starts can kill (open)

**Found** by a model, reading [the evictor's assistants](../evictors.md).

**Cause.** The evictor counts its seccomp filters, and calls `clone` only if there is no new one. A filter that the program puts on all its threads between the two judges that `clone`, and may kill for it.
A process that started as root cannot install such a filter.

**Not fixed.**

| Option | Why not |
|---|---|
| Stop starting assistants when the program calls `seccomp` | Only the preload sees that call. The gap would stay for the library alone, and for a call that bypasses libc |
| Count again just before the `clone` | It only narrows the gap |
| Start all assistants with the evictor | Every process would have seven more threads, each of which must follow its identity |

**Test.** `test_a_filter_comes_just_as_one_starts`, in `tests/system/test_assistants.py`, is expected to fail. It holds the `clone` with `strace`.
