# Going back to 0.4.0 destroyed a 0.5.0 program's pages

**Found** by a model, testing the upgrade. Donors go back to 0.4.0 for a program that the upgrade missed, and then forward again. A program on an upgraded host that had rebooted once got `SIGBUS`.

**Cause.** Each boot named its copies from 1. 0.4.0 does not know shelved copies, and of two records with one name it can keep the shelved one.

**Fix.** Each boot's names start at a random one of 2^45 numbers.

**Later.** The way back could also [erase rescues](way-back-erases-rescues.md).

**Test.** `test_each_boot_has_other_names_for_its_copies` in `tests/faults/hosts/test_identity.py`. The finder's script, which needs a build of 0.4.0, now passes.
