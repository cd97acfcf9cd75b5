# A program that kept allocating trapped the scrub

**Found by** a model.

**How it showed.** Pages rotted in an idle program's copies, and stayed unfound while a neighbour took and freed memory. The other donor's death then lost them.

**Cause.** The scrub went to the same host's next higher id, and ids only rise.

**Fix.** It goes through the bodies by slot, so a round has at most as many turns as the store has slots. A body that is copied from ahead of the scrub to behind it is checked on the way.

**Cost.** An index of about 24 bytes for each body in use. Some partings of clones also take 4 MiB of checksums.

**Tests.** `TheScrubGoesRoundWhileNewCopiesKeepComing` and `ACopyThatMovesBehindTheScrubIsCheckedOnItsWay` in `src/donor/store/store_test.cpp`.
