# The two drain tests failed when a donor lacked a core

**Found by:** a model, running the tests on a machine that stalled. They failed 4 of 79 runs under injected stalls.

**How it showed.** Status showed single copies during a drain.

**Cause.** The tests were wrong. A donor that does not answer for 60 ms is silent, writes go around it, and status rightly says so. The drain plays no part.

**Fix.** The new tests read the stores throughout the drain, and require two copies of every page of an idle program, and of every other page that has two at the end. That holds whatever stalls, and the old tests never checked it.
They still require status to show no single copy, unless the host has logged that a donor was silent or late, or up again, within the last second. Nothing is tried twice.

A model that had not written them judged the first version looser in two ways, and both were tightened: one silence had excused the rest of the drain, and a page that ended with one copy was not judged.
The second cannot be asked of a working program, since a drain does not copy pages that have been changed in the cache.

**What they catch.** With a planted bug that gives up the drained copy once one other is complete, both fail by status. With that check taken out, one failed, and the other was still waiting when it was stopped after 100 s.
A drain that itself made a donor silent would now pass, if no page fell to one copy.

**Tests.** `tests/faults/donors/test_drains.py`.
