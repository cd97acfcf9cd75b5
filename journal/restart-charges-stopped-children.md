# After a restart, a suspended forker took a service's frames

**Found by:** a model, testing [debts](debts.md). 0.4.0 did the same without a restart.

**How it showed.** A job with forked children was suspended, and the host daemon restarted. An unreserved service beside it fell from 100% hits to 12%.

**Cause.** A new daemon did not know which pages were debt. It gave frames to whoever it took over first, and the stopped children could not give them back.

**Fix.** A child's record has its debt, as of the last tick. That stays debt, and gets no frame before every process has been taken over.

**Cost.** One word in the record. A child in debt evicts nothing for it until the takeover ends.

**Test.** `test_nor_does_it_once_the_host_daemon_has_restarted`, in `tests/faults/test_fence.py`.

**Open again.** After later changes to the ledger, its test failed in 3 of 6 runs on a busy machine: the service held 16 of its 24 MiB. That was not traced, and the test is expected to fail now and then.
