# A restart short of descriptors killed programs

**Found by:** A model, testing 0.4.0.

**How it showed.** Under a low `ulimit -n` the new daemon killed some programs as tamperers, and then exited.

**Cause.** It told its own shortage from tampering by an `errno` that later calls had overwritten. A failure to open the page map was not told apart at all.

**Fix.** Taking a process's descriptors has three outcomes: they are right, they are provably closed or replaced, or the daemon failed. Only the second kills. A process that is ending is known by `ESRCH` from `pidfd_getfd`, which Linux gives from the start of an exit. `EINVAL` and `ENOENT` from `pidfd_open` now mean that the task is gone; that was read, and not seen on Linux 6.12.

**Test.** `test_a_restart_short_of_descriptors_kills_nobody`, in `tests/faults/hosts/test_shortages.py`.
