# A `fork` never returned after the daemon had once lacked a descriptor

**Found by:** A model, testing 0.4.0.

**How it showed.** Programs sat in `userfaultfd_event_wait_completion` long after descriptors were free again.

**Cause.** Reading a fork's report makes a descriptor. On `EMFILE` the kernel keeps the report, and does not signal it again.

**Fix.** Twice a second the daemon looks whether a userfaultfd still has something to read. Retrying on the error would not do: a read that delivers a fault first hides the error.

**Test.** `test_a_fork_returns_once_the_daemon_has_descriptors_again`, in `tests/faults/hosts/test_shortages.py`.
