# An orphan that shares memory and has threads waits for ever (open)

**Found by:** a model, when it [tied a process's memory to its userfaultfd](memory-tie.md). The wait took the place of wrong zeros.

**How it shows, and why.** A child that shares its parent's memory has made a thread, and its parent dies while the daemon is away. The next daemon takes the second thread for an evictor, and spares it.

**No fix has been built.**

**Test,** expected to fail: `test_the_next_daemon_kills_an_orphan_that_has_threads`, in `tests/programs/behaviour/test_unserved.py`.
