# Beside a child of `fork`, a futex call could fail with `EFAULT`

**Found by** a model, in 0.7.0.

**How it showed.** A parent was evicting dirty pages that its child shared, while a thread called `FUTEX_LOCK_PI` on one of them. The call failed in 14 runs of 14 that aimed at those pages and widened the race. With aiming only, one call in about 110 million did.

**Cause.** The kernel cannot wait for farfence inside such a call, so the library writes the page first. The daemon had just seen the page as shared, and write-protected it after that write. It lifted the protection again, but too late.

**Fix.** The daemon first says in the channel which pages it is about to protect, and only then looks which are shared. A thread that wrote earlier has a page of its own, which is passed over. One that writes later waits until the daemon is done.
A child that gets its protection back before it forks had the same two steps in the wrong order.

**Cost.** One more read of the page map for each window of victims. A library of 0.6.1 does not wait, so its race is only shorter.

**Test.** `PageWrittenForTheKernel.IsNeverProtected`, in `src/host/paging/evicting/eviction_test.cpp`.
