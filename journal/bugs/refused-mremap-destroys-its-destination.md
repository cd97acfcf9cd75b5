# A refused `mremap` destroyed its destination

**Found by:** A model. Another compared 19 calls with Linux's answers.

**How it showed.** After a failed `MREMAP_FIXED`, the far memory at the destination was unmapped. Linux 7.3 kept it. Under `RLIMIT_AS` the program was stopped instead.

**Cause.** Far pages must be emptied before the kernel replaces or opens them, and the kernel refused only then.

**Fix.** The kernel is asked first.

- A local mapping is resized where the kernel likes, and only then moved over the far pages.
- `RLIMIT_DATA` and `RLIMIT_MEMLOCK` are tried on free pages of the arena. That serves a fixed `mmap` too.

The last move could still fail, as [at `vm.max_map_count`](mremap-at-the-limit-on-mappings.md). That entry has the cure.

**Cost.** One more system call for a local mapping over far memory, and two for a writable one over contents that are not writable.

**Tests.** `RefusedMremap.*`, in `tests/programs/behaviour`.
