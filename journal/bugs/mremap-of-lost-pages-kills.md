# `mremap` of a lost page killed the program

**Found** by a model that tested 0.4.0. A program that had survived the loss of two donors died in `mremap`, without its handler running.

**Cause.** The library read the lost page with `SIGBUS` blocked.

**Fix.** It first fetches each run with `MADV_POPULATE_READ`, which fails instead. The pages that have gone are put back, and the call gives `EFAULT`. It costs a system call for each 128 pages.
A page that is lost in the middle of the call can still end the program.

**Test.** `test_mremap_of_lost_pages_fails` in `tests/programs/behaviour`.
