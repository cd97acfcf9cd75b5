# A restart during `fork` brings a `SIGCHLD` for an unknown child (open)

**Found by:** a model, testing 0.4.0.

**How it shows.** The signal names a pid that `fork` never returned.

**Cause,** as read. A child that cannot adopt its snapshot is reaped, and the fork is repeated. Its signal stays.

**No fix has been built.** To dequeue the signal could swallow a real child's, which the kernel merges with it. The child would have to wait for the next daemon instead.

**Test,** expected to fail: `test_a_restart_brings_no_signal_from_an_unknown_child`, in `tests/programs/behaviour/test_demanding.py`.
