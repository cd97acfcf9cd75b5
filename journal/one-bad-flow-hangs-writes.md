# One bad flow hung all writes

A model found this, testing 0.4.0. An eighth of the flows to one donor were dropped, as by a dead member of a bond. Writes stood still until the fault ended, and the donor stayed sound.

**Cause.** A lost write only brought a trial forward, and that passed on another socket. The write was then repeated on its own for ever.

**Fix and cost.** [Real work judges a donor too](real-work-judges-donors.md). It cannot help where no other donor can take the copy, or where most donors have a bad flow.

**Still open.** The hang is gone, but in 5 of 42 runs on crowded cores one write waited 1.5-3.5 s, and in the four logs that were read this was before the donor's first lapse.
Ignoring the donor's word that it is busy did not help. Reads never stalled, so the likely cause is a scan that waits for read-ahead on the bad flow, which counts against no donor. That was not traced.

**Test.** `test_a_donor_that_passes_trials_and_loses_writes_is_gone_around_and_named[bad_flows]`. Only its bound on stalls is expected to fail.
