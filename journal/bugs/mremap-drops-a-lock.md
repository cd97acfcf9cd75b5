# `mremap` dropped an `mlock`

**Found by:** A model.

**How it showed.** A locked mapping grew beyond what may be locked. The call succeeded, and nothing was locked afterwards. `MREMAP_DONTUNMAP` left the source locked, and a partly locked range took the state of its first page.

**Cause.** Pages are unlocked to be moved, and a failure to lock them again was ignored. Only kind and protection told mappings apart.

**Fix.** The call fails with `EAGAIN` beforehand, as in Linux. Locks, `MADV_DONTFORK` and `MADV_WIPEONFORK` now divide mappings, so resizing a mixed range gives `EFAULT`. For moving one, see `mremap-refuses-moves-that-worked.md`.

**Cost.** Two system calls, for locked mappings only.

**Tests.** `LockedMremap.*`, `MixedMremap.*` and `RefusedMremap.UnderALimitOnLocks*`, in `tests/programs/behaviour`.
