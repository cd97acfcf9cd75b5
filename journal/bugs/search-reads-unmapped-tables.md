# The search for system calls read memory that was not there

**Found by** a model that tested 0.6.0.

**How it showed.** A small process died of `SIGSEGV` in `dlopen` of a library with a gap between its segments. Bun, whose `.eh_frame` is stripped, died before `main`. So did a program that became paged after protecting some of its own code.

**Cause.** The search trusted the loader's first mapping of a file, which glibc closes if there are gaps, and followed the index of unwinding entries wherever it led.

**Fix.** A library is examined through a mapping of our own. An index or entry is read only if it lies in a loaded segment and the kernel says that it is readable. Code that cannot be read counts as having calls.
Other bytes in a stripped entry's place mislead nobody, since an entry must point back at its function.

Of the 1,995 shared objects under one Debian machine's `/usr/lib`, all that load natively then loaded in a small process. The sanitizers' were left out.

**Cost.** A few more system calls for each library that a small process loads.

**Test.** `tests/programs/behaviour/test_loaded_code.py`.
