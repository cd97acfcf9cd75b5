# A limit of 512 GiB on addresses broke `malloc`

**Found by** a model, testing the fixes that followed 0.4.0. A library program lowered `RLIMIT_AS` after attaching, and could then map nothing.

**Cause.** The library reserved all 1 TiB of its filter's window, where the manual says 256 GiB.

**Fix.** That reservation is undone, which reopens the rarer [library-filter-refuses-local-memory.md](library-filter-refuses-local-memory.md).

**Test.** `test_the_limit_on_addresses_may_be_lowered_after_attaching`.
