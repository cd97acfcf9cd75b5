# Under a limit, replacing or unmapping a file in far addresses killed the program

**Found by:** A model.

**How it showed.** A file was mapped into a reservation. Under `RLIMIT_DATA` an `mmap` over it ended in "cannot take addresses back into far memory". So did `munmap` under a lowered `RLIMIT_AS`.

**Cause.** Taking addresses back needs a new mapping, which was asked for when it was too late to fail. An accessible one is made elsewhere first, so it counts beside the file. Beyond `RLIMIT_AS` the kernel grants none.

**Fix.** The mapping is tried first. If it is refused, `mmap` fails with `ENOMEM`. `munmap` unmaps the file and leaves its addresses to the kernel until they are next mapped or unmapped.

Making accessible pages in place would fit within `RLIMIT_DATA` wherever Linux does, but other threads could get `SIGSEGV` meanwhile.

**Cost.** Up to four more system calls over a local mapping. Near a limit, an `mmap` that Linux grants can fail.

**Tests.** `FileUnderALimit.*`, in `tests/programs/behaviour`.
