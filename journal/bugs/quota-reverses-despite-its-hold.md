# A quota reversed despite its hold

**Found by:** a model, in two runs of the benchmark on a loaded machine. One process's quota reversed 9 and 15 times.

**Cause,** as traced in a simulation of 48 runs whose cost of a miss swings. A held quota may be turned to restore a fair share. That turn counted as its new direction, so ordinary trades then ran on that way:
one quota went from 384 frames to 11,581 and back within about a minute. Each such swing set up the next forced turn.

**Fix.** A quota that is turned during its hold does not trade at all until the new hold is over. The most reversals of one run in five minutes fell from 15 and 12 to 8 and 10. The real runs were not repeated.

**Tried.** Keeping a floor from falling during the hold gave 14 and 12 alone, and nothing on top of the fix.

**Cost.** Such a run gains only its floor and spare frames for that minute.

**What remains.** Frames that no quota needs are not held, so what a process is shown to have still follows neighbours that start, end or scan.

**Test.** `HoldsQuotasWhileFloorsSwing`, in `tests/cache_sim/reversals_test.cpp`.
