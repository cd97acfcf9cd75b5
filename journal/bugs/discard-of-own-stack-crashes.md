# `MADV_DONTNEED` just below the stack pointer, on a far stack, crashes the program (open)

**Found by** a model that tested the fix for `MADV_FREE`. 0.7.0 has it too.

**How it shows.** A coroutine's stack was mapped without `MAP_STACK`, and so is far. The coroutine discards it from the bottom to within 3 KiB of its stack pointer, and dies of `SIGSEGV`. Natively 128 bytes are enough. No real program that does this was tried.

**Cause.** The library serves the call on the caller's stack, so it discards its own frames.

**Not tried.** Memory calls could move to a local stack, as `fork` does. The frames that lead there would still lie in the range, so the switch would have to come in the detour itself.

**Test.** `tests/programs/behaviour/test_own_stacks.py`, where that advice is expected to fail.
