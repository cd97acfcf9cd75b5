# A reader of a process that dies during an outage waits for ever (open)

**Found by:** a model, when it [tied a process's memory to its userfaultfd](../memory-tie.md). The wait took the place of wrong zeros.

**How it shows, and why.** `process_vm_readv` waits for an absent page, and its target dies while the daemon is away. No later daemon can find that userfaultfd.

**No fix has been built.**

**Test,** expected to fail: `test_a_reader_of_another_process_goes_on_if_that_dies_unseen`, in `tests/programs/behaviour/test_unserved.py`.
