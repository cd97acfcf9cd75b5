# With the library alone, filling a hole again killed the program

**Found by:** A model, testing the fixes for 0.5.0. No release had it.

**How it showed.** A program allocated 10,000 pages, freed every second one, and allocated again. It was killed for a discard through io_uring, though it had no ring.

**Cause.** Two fixes met. [One](too-many-holes.md) cleared a hole's poison with `madvise` on the program's thread. [The other](ring-madvise.md) takes any discard that the daemon did not order for a ring's.

**Fix.** The daemon orders that discard too, and only in a process that has poisoned a hole.

**Test.** `Alone.FortyThousandHolesCanBeFilledAgain`, also run by `test_such_holes_with_the_library_alone` with guard marks refused as Linux 6.12 refuses them.
