# The evictor stayed outside the program's sandbox

**Found** by reading. A model that tested 0.6.0 showed the first row.

The evictor shares the program's memory, so whoever takes the program over can run code on it.

| The program | The evictor | Now |
|---|---|---|
| Attached with the library alone and no `/proc`, and then gave up root | Stayed root, since it could not read the first thread's status | It asks the process's pidfd. Linux 6.12 cannot tell, so there the attach is refused |
| Gave only its own threads a seccomp filter | Could make any call, unless it began as root | It takes the filter that it has as root. In a run that comes first, and otherwise within a second |
| Gave itself Landlock rules | Could open any file, unless it began as root | It forbids itself all files and ports: in a run just before, and with the library alone at the start |

| Instead | Why not |
|---|---|
| Always take the filter | `SECCOMP_FILTER_FLAG_TSYNC` fails once a thread has a filter of its own |
| Always take the Landlock rules | A foreign filter may kill for those calls |

**Cost.** After the first thread has given itself a filter, `SECCOMP_FILTER_FLAG_TSYNC` fails, as it does for root. Every evictor now has that thread's status open, and reads it up to ten times a second.

**What is left.**

- With the library alone or a raw call, the evictor follows up to a second late.
- It does not see Landlock rules that come by a raw call in a run, or with the library alone under a foreign filter or without `/proc`.
- Without `/proc` and outside a run, it sees no filter, no change of supplementary groups alone, and nothing once the first thread has ended.
- If it shares one filter of the program's, it takes no other, since the first might kill for that.

**Tests.** `tests/system/test_evictors_sandbox.py`.
