# A huge mapping is local beyond its first 128 GiB (open)

**Found by** a model, in 0.6.0.

**How it shows.** Under `--commit touch --limit 4M`, a program maps 300 GiB, and writes 64 MiB that lie 200 GiB into it. All of them stay in local memory.

**Cause,** known from [the design](../commit-on-touch.md). A process has 256 GiB of far addresses. A longer mapping is placed across their end.

**Not fixed.** Refusing such mappings would stop Kuzu, and making their ends inaccessible would crash programs that work today. Paging them needs a table between addresses and extents, in the library and the daemon alike, which a daemon of 0.6.0 could not take over. None of these was built.

**Test,** expected to fail: `test_the_end_of_a_huge_mapping_is_limited_too` in `tests/faults/sharing/test_refused_writes.py`.
