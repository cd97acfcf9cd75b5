# farfence's own mappings went into a hole that the program was about to fill

**Found by** a model that tested 0.6.0 and its fixes.

**How it showed.** A small process with one thread unmapped a file, and mapped private memory there with `MAP_FIXED`. About 19,000 of 24,576 pages of its heap then read wrongly, with no message, or it hung.
A child of `fork` did the same, and an `mremap` that should have grown in place failed.

**Cause.** That call made the process attach, and the kernel put the channel in the highest gap, which was the hole. The program's mapping then replaced the outbox, so the daemon sent zeros to the donors.
A move of far memory into a hole failed for the same reason: its temporary copy lay there.

**Fix.** One function, `map_own`, puts the library's mappings in 512 GiB that begin 2 TiB below the window. The kernel comes there only once over 22 TiB are mapped, and a program only by naming the address.
Linux lets nobody choose the address of an io_uring ring. So a process keeps the first free page from its start, and gives it up just before it maps the one that ties its userfaultfd.

The library alone leaves the choice to the kernel, since it maps only when it is called. Our first version did not, and a mapping across the window then crashed a program that should have been told why it ends. It also put them just below the window, where a test's advice for a whole TiB reached them.

**Cost.** One more system call at a program's start, and a few pages of page tables in a paged process.

**Limits.** If a program has reserved those addresses, the kernel chooses as before. [The AIO ring](aio-ring-fills-a-hole.md) that stands in under a seccomp filter got a place later.

**Tests.** `Small.AFixedMappingThatMakesItAttachReplacesNothingOfTheLibrarys`, `Small.ItsHolesStayEmptyAsItAttachesAndForks` and `Small.FarMemoryMovesIntoAHole`.
