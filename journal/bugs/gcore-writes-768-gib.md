# `gcore` set out to write 768 GiB

**Found by** a model, testing the fixes that followed 0.4.0. The program used the library alone, and had 1 MiB of far memory.

**Cause.** The library reserved the rest of its filter's window without `MADV_DONTDUMP`, and gdb saves inaccessible anonymous mappings.

**Fix.** That reservation is undone, which reopens the rarer [library-filter-refuses-local-memory.md](library-filter-refuses-local-memory.md).

**Test.** `test_a_core_file_leaves_out_the_addresses_that_the_library_reserves`.
