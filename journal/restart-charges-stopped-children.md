# After a restart, a suspended forker takes a service's frames (open)

**Found by:** a model, testing [debts](debts.md). 0.4.0 did the same without a restart.

**How it shows.** A job with forked children is suspended, and the host daemon restarts. An unreserved service beside it fell from 100% hits to 12%.

**Cause,** as read. A new daemon does not know which pages were debt. It gives frames to whoever it takes over first, and the stopped children cannot give them back.

**No fix has been built.** The record could keep each process's debt.

**Test,** expected to fail: `test_nor_does_it_once_the_host_daemon_has_restarted`, in `tests/faults/test_fence.py`.
