# The search for orphans guessed, and so spared some and could kill others

**Found by:** a model, when it [tied a process's memory to its userfaultfd](../memory-tie.md), and by reading.

**How it showed.** A child that shared its parent's memory had made a thread, and its parent died while the daemon was away. The child waited for ever.
And a process that had no far memory was killed if it had one thread, a userfaultfd of its own, and an inherited mapping of a channel that nobody served.

**Cause.** A new daemon took a second thread for an evictor, and any userfaultfd for its own.

**Fix.** The daemon writes the evictor's id into the channel, which lasts as long as the address space. A successor kills a process only on two answers from the kernel: that thread has ended, and
the channel's mapping is `MADV_DONTFORK`, so it was not inherited. The evictor's own process may be in `exec`, and is killed only if it waits for a page.

We rejected a lock that the evictor would hold on the channel. It is one more call for a program's filter to forbid.

**Cost.** 16 bytes of the channel. A daemon that starts reads the mappings of every paged process, not only of those with one thread.

**Tests.** `test_the_next_daemon_kills_an_orphan_that_has_threads` and `test_the_next_daemon_spares_a_process_that_only_looks_like_an_orphan`, in `tests/programs/behaviour/test_unserved.py`.
