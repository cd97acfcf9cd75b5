# A filter that comes just as an assistant starts can kill (open)

**Found** by a model, reading [the evictor's assistants](../evictors.md).

**Cause.** The evictor counts its seccomp filters, and calls `clone` only if there is no new one. A filter that the program puts on all its threads between the two judges that `clone`, and may kill for it.
A process that started as root cannot install such a filter.

**Mended in part.** Under `farfence run`, a call of `seccomp` through libc now waits for an assistant that is starting, and no other starts afterwards.
The gap stays for the library alone, and for a call that bypasses libc.

| Option | Why not |
|---|---|
| Trap that call | The library alone has no handler |
| Count again just before the `clone` | It only narrows the gap |
| Start all assistants with the evictor | Every process would have seven more threads, each of which must follow its identity |

**Test.** `test_a_filter_comes_just_as_one_starts`, in `tests/system/test_assistants.py`, is expected to fail. It holds the `clone` with `strace`.
