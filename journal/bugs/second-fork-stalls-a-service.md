# A second `fork` waited for the first child's write-backs

**Found by:** a model, testing [the bound on a run's debts](../debts.md), which caused it.

**How it showed.** A service of 700 MiB with one idle child forked again. The fork, and another thread's `mmap`, waited 17 s at 1 Gbit/s and 2.4 s at 25.

**Cause.** The daemon could not see a child's copies, so it counted every inherited page as copied.

**Fix.** A child's copies are now [seen and bounded](../guarded-pages.md). So a fork waits only for memory that is real: 4 MiB for each child in debt, and what the parent has replaced since that child's birth.
The kernel's count of the parent's page faults bounds that.

**What remains.** A parent that has rewritten more than the overdraft still waits for its children's write-backs, and so does one with more children in debt than the overdraft has 4 MiB for.

**Tests.** `test_a_service_that_has_an_idle_child_forks_again_at_once`, in `tests/faults/cache/test_fence.py`, and `tests/faults/cache/test_inherited_pages.py`.
