# The manual's unit started nothing on Debian 12

**Found by** a model, testing 0.5.0. Even `farfence run -- true` died of `SIGSYS`.

**Cause.** Attaching called `mseal`. Debian 12's libseccomp does not know that call, so no unit can allow it.

**Fix.** Our own filter [does the seal's work](../foreign-filters.md#without-mseal).

**Test.** `test_manuals_filters.py` reads the unit and the container profile from the manual, and builds their filters with the installed lists and libseccomp.
