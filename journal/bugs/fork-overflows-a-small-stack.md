# The child of a `fork` from a small stack died

**Found by** a model that tested 0.6.0.

**How it showed.** From a thread or handler with 16 KiB of stack, the child got `SIGSEGV` before its first instruction.

**Cause.** It joined the daemon on the caller's stack, which takes 15 KiB.

**Fix.** Every fork uses the library's own stack, as those from far stacks did. `exec` still takes about 8 KiB of the caller's.

**Test.** `test_from_the_smallest_stack`, in `tests/system/test_awkward_forks.py`.
