# A child of `fork` got `SIGBUS` on new memory

**Found by** a model, testing 0.5.0. Two or more threads read a block with `process_vm_readv` while it was being freed, as profilers do. The program forked, and the child allocated there.

**Cause.** Two late reports of a fault passed for one that was repeated, so the daemon poisoned the freed page. The parent's books have that page as used, and clear it before its next use.
The kernel copies the mark to a child, whose books are new.

**Fix.** Before the child returns from `fork`, it empties every part of the arena that is not in use. That costs one `madvise` for each.

| Instead | Why not |
|---|---|
| Tell late reports apart by thread | Two workers can each hold a late report of one thread's |
| Hand the child a list of poisoned pages | A restart of the daemon would forget it |
| Have the parent clear them before it forks | Another can come before the kernel copies the page tables |

**Test.** `LateFault.LeavesNoPoisonForAChild` makes the poison by a real fault, and so needs no race.
