# A program that forbids itself `mbind` can be killed (open)

**Found** by reading, and shown by a model that tested 0.4.0. An ordinary user's program puts a filter that forbids `mbind` on all its threads, on a machine where [the kernel may hold pages](held-pages.md). No dirty page can then leave, and it is killed once it outgrows its quota.

**Not fixed.** Evicting untested could lose a read silently. Refusing every `SECCOMP_FILTER_FLAG_TSYNC` would stop sandboxes that work today, such as QEMU's. Refusing only the harmful filters means interpreting them, which we did not build.
The program's standard error now [names the cause](silent-kill.md).

**Test.** `test_a_program_that_forbids_itself_mbind_where_pages_may_be_held` in `tests/programs/behaviour` is expected to fail.
