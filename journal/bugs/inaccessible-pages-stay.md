# Inaccessible pages keep their frames in a process that cannot read itself (open)

**Found by:** A model, while fixing [the general case](read-only-dirty-pages-killed.md).

**How it shows.** A child that was forked after `setuid` pins changed pages, makes them `PROT_NONE` and unpins them, or does so with a lock. They never leave, and count against its quota. Their contents stay right.

**Cause.** Such pages can be read only through `/proc/PID/mem`, and a process that is not dumpable may not open its own.

**Still open.** Making them readable for a moment would hide a fault from the program's other threads. Having the daemon open that file would give our thread a right that the program has given up. Neither was built.

**Test.** `test_so_do_they_in_a_child_that_was_forked_after_setuid` in `tests/programs/behaviour/test_staged.py`, expected to fail.
