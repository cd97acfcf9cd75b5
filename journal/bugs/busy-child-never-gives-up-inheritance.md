# A busy child never gave up its inherited pages

**Found by:** a model, testing [guarded pages](../guarded-pages.md) before their release.

**How it showed.** A worker whose 16 threads updated 32 MiB kept the 158 MiB that it never touched, and thrashed on 2 MiB for good. Since it gave back no frame it also passed for stopped,
so no `fork` waited for it, and a parent that rewrote its heap between forks held 607 MiB under a limit of 128.

**Cause.** A child's own pages left first, and it loaded one into each frame that came free. So the shared pages never had a turn.

**Fix.** After each 128 of its own pages, as many shared ones leave. Loads now wait at the same bound as copies, or else they would take the frames that the shared pages free, and read-ahead stops there.
A load waits only while pages have been ordered out in the last 100 ms, so neither a stopped child's tracer nor a read during a failure of donors is held.

**Cost.** Until it has come down to its quota, a child's own pages get half of its write-backs.

**Tests.** The two of busy children in `tests/faults/cache/test_inherited_pages.py`.
