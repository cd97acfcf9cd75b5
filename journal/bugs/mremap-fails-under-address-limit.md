# `mremap` failed once a program had lowered `RLIMIT_AS`

**Found by:** A model, testing the changes in [holds](../holds.md). No release has the bug.

**How it showed.** Every `mremap` that had to move far memory failed with `ENOMEM`.

**Cause.** Each move mapped a local buffer, and the arena alone exceeds such a limit.

**Fix.** The buffer is static. Moves take turns under the mutex, and each empties it when it ends.

**Cost.** 512 KiB of addresses in each process. They take memory only during a move, or after `mlockall`.

**Test.** `Mremap.MovesUnderALimitOnAddresses`, in `tests/programs/behaviour`.
