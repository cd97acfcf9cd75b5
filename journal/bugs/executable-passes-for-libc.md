# An executable passed for libc

**Found by** a model.

**How it showed.** A program that uses `SIGRTMAX`, built with `-fno-pie -mcmodel=large`, died of `SIGSEGV` before `main`. It ran on 0.6.0.

**Cause.** The library took the object that holds one of libc's functions for libc. In such an executable, that function's address is a stub of its own.

**Fix.** It looks for libc's `DT_SONAME` among the loaded objects.

**Test.** `test_an_executable_may_have_the_addresses_of_libcs_functions`, in `tests/programs/behaviour/test_own_names.py`.
