# A breakpoint on `munmap` crashed the program

**Found by** a model that tested 0.6.0.

**How it showed.** Under gdb it got `SIGTRAP` outside any library, and then `SIGSEGV`.

**Cause.** The breakpoint was there before libc was diverted, and was copied into the thunk.

**Fix.** The program is refused, with the remedy. To divert the call anyway would not do, since the debugger writes its byte back over the jump.

**Cost.** Such a breakpoint must be set once the program has started.

**Test.** `test_one_on_a_call_that_must_be_diverted_is_refused_with_the_cause`, in `tests/system/test_debuggers.py`.
