# The evictor stayed outside the program's sandbox (partly open for seccomp)

**Found** by reading. A model that tested 0.6.0 showed the first row.

The evictor shares the program's memory, so whoever takes the program over can run code on it.

| The program | The evictor | Now |
|---|---|---|
| Attached with the library alone and no `/proc`, and then gave up root | Stayed root, since it could not read the first thread's status | It asks the process's pidfd. Linux 6.12 cannot tell, so there the attach is refused |
| Gave itself Landlock rules | Could open any file, unless it began as root | It forbids itself all files and ports at its start. A foreign filter may kill for that, so there it waits until a run's program makes the same call |
| Gave only its own threads a seccomp filter | Could make any call, unless it began as root | If the program has one thread, the evictor takes a copy of that filter which spares the calls of paging |

**What we got wrong.** We had the evictor take the filter that it has as root, as soon as the first thread had one. A later `SECCOMP_FILTER_FLAG_TSYNC` then failed, since the two threads' filters differed.
That call returns a thread's id, which programs take for success, so they ran without their sandbox. We took it out. Nor can the evictor share the program's filter, which may forbid the calls that paging needs.

We also set `no_new_privs` for Landlock when root had no need to, and the library's filter copied it to the program.

**The shared copy.** Linux lets a filter go to all threads if the others' filters are ancestors of the caller's. So just before a lone thread installs its first filter, the evictor puts a copy on both of them. The copy allows the evictor's calls, and fails what the original would kill for.
The program's own filter then goes on top, for its thread alone. It is never the laxer of the two, and the later one wins a tie, so the program gets exactly its own verdicts. It costs a second filter on each call that is not allowed by its number.

**What else is left.**

- The evictor stays outside a filter for one thread if the program has several, if that filter is not its first or has a listener, or if it comes by a raw call, without `/proc` or with the library alone. The copy would bind threads that have not asked for it, or nothing sees the call.
- So it does if the filter comes by `prctl` under a foreign one, which might kill for `seccomp`.
- With the library alone or a raw call, the evictor follows a change of user up to a second late.
- Under a foreign filter or without `/proc`, it takes no Landlock rules with the library alone, or after a raw call.
- Without `/proc` and outside a run, it sees no change of supplementary groups alone, and nothing once the first thread has ended.

**Tests.** `tests/system/test_evictors_sandbox.py`, where `test_it_cannot_make_a_call_that_the_first_thread_has_given_up` is expected to fail beside another thread.
