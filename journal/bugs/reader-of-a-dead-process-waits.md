# A reader of a process that dies during an outage waits for ever (open)

**Found by:** a model, when it [tied a process's memory to its userfaultfd](../memory-tie.md). The wait took the place of wrong zeros.

**How it shows, and why.** `process_vm_readv` waits for an absent page, and its target dies while the daemon is away. No later daemon can find that userfaultfd.

**No fix has been built.** The reader keeps the address space alive, and that holds the last reference to the userfaultfd, so no process has a descriptor of it. These were reasoned:

| Option | Why not |
|---|---|
| Let the userfaultfd close with the process | That gave the wrong zeros |
| Have the next daemon kill the reader | It is a stranger's process, and its owner can kill it |
| Leave every userfaultfd with systemd | Up to 32 messages at each `fork`, and as many when a process ends |

**Test,** expected to fail: `test_a_reader_of_another_process_goes_on_if_that_dies_unseen`, in `tests/programs/behaviour/test_unserved.py`.
