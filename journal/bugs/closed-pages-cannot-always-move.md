# `mremap` refuses inaccessible data in a process that cannot read itself (open)

**Found by** a model, as the price of [never opening such pages](calls-open-closed-pages.md).

**How it shows.** The call fails with `EBUSY`, and changes nothing. It takes a `PROT_NONE` or `PROT_EXEC` mapping that holds data, in a process that could not open its `/proc/PID/mem` when it became paged,
as a child that was forked after `setuid` cannot. A kernel that forbids that file to override protections does the same to every process. A reservation that holds nothing still moves.

**Cause.** Such pages can be read, and can leave the cache at their new address, only through that file.

**Not tried.** Opening them would be safe in a process with one thread, but threads are counted through `/proc` too. The kernel's own `mremap` could take each run to a private address. The evictor would need that call, which its filter and the programs' forbid.

**Test.** `test_they_move_in_a_process_that_cannot_read_itself` in `tests/programs/behaviour/test_closed_pages.py`, expected to fail.
