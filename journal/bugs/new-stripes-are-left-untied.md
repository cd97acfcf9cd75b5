# Under a seccomp filter, a dying process could write zeros

**Found by** a model that tested [a fix beside it](used-up-aio-limit-kills.md). 0.6.0 has it too.

**How it showed.** One thread paged while another allocated 256 MiB. Much later the process was killed while the host daemon was down. Its threads wrote zeros to a pipe in 9 of 30 tries, and children of `vfork` read zeros in 16.

**Cause.** A growing process makes further userfaultfds, which the daemon then enables. If a page left in between, [the polls that hold them](../memory-tie.md) ended at once, but were counted.

**Fix.** Only a userfaultfd that is enabled is polled. The others have no pages, and are looked at again before the next page leaves.

**Cost.** One `ioctl` for each of those, at each move.

**Test.** `MemoryTie.HoldsAUserfaultfdThatWasEnabledAfterPagesHadLeft`.
