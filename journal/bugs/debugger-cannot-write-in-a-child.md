# A debugger cannot write a child's inherited pages (open)

**Found by:** a model, testing [the protection of inherited pages](../guarded-pages.md), which caused it.

**How it shows.** In a child of `fork` that inherited over 4 MiB, a write through `/proc/PID/mem` to a resident page that the child has not written yet fails with `EIO`. Reading works, and nothing is lost.

**Cause.** The page is write-protected by userfaultfd. The kernel's access for a debugger cannot wait for a fault to be served, so it fails, and the daemon never hears of it.

**Why it is open.** No fix was built. The daemon has no event to act on, and leaving those pages unprotected would bring back [the overfilled host](forked-workers-overfill-the-host.md), which is worse.

**Test.** The `child` case of `test_it_can_write_a_page_that_the_program_has_written`, in `tests/faults/calls/test_debuggers.py`, is an expected failure.
