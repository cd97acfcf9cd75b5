# After a restart, a suspended forker took a service's frames

**Found by:** a model, testing [debts](../debts.md). 0.4.0 did the same without a restart.

**How it showed.** A job with forked children was suspended, and the host daemon restarted. An unreserved service beside it fell from 100% hits to 12%.

**Cause.** A new daemon did not know which pages were debt. It gave frames to whoever it took over first, and the stopped children could not give them back.

**Fix.** A child's record has its debt, as of the last tick. That stays debt, and gets no frame before every process has been taken over.

**Cost.** One word in the record. A child in debt evicts nothing for it until the takeover ends.

**Test.** `test_nor_does_it_once_the_host_daemon_has_restarted`, in `tests/faults/cache/test_fence.py`.

**A second cause.** The test later failed in 11 of 16 runs. A trace of the ledger showed that the youngest child had no debt in its record: the daemon had been killed before the first tick after the fork.
The next daemon then gave it frames for all of its parent's pages. The debt is now recorded as the child joins.
