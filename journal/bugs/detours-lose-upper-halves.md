# The detours did not keep the upper halves of vector registers

**Found by** a model, by reading.

**How it showed.** Only in a unit test. No build of glibc that keeps a value there across a system call was at hand.

**Cause.** `fxsave` leaves them out, and the handler calls libc's string functions, which clear them.

**Fix.** `xsave` keeps them. The registers of AVX-512 are kept only if libc's notes say that it was built for them, since they would take 2 KiB more of every caller's stack. That branch has not been run with such a libc.

**Cost.** 320 more bytes of stack for each diverted call, and a slower save at each step of a robust mutex.

**Test.** `LibcDetours.*`, in `src/client/os/libc_detours_test.cpp`.
