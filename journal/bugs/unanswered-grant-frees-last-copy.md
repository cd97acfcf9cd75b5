# A free that waited out a cut destroyed a last copy

**Found** by a model, with the [simulator's sieges](../simulator-coverage.md#sieges), in one of the first 1,000. It has not been shown on real daemons.

A host could send but not receive. It asked a donor for a new copy, heard no answer, and gave the copy up. While it stayed deaf, the extent's two donors were
emptied 25 s apart, and the pages were rescued into that empty copy, which bore the extent's ticket. When the host heard the donor again it sent the free, and the pages were gone.

**Cause.** [Only frees of granted, written copies expired](given-up-copy-counted.md). The others were taken to concern empty copies, but donors fill any copy that has the ticket.
The copy of an extent that is released and committed again, or that is written only later, was open to the same.

**Fix.** Every free expires within 5 s of its donor's clock. A written extent's copy whose grant went unanswered is not freed, but looked for as a stray, and that
starts any census again. No page is called lost while a grant for its extent is unanswered.

**Cost.** One more listing of a donor that returns with frees waiting. Room whose free has expired comes back only after that.

**Tests.** `AFreeThatHasWaitedLongForItsDonorIsVoid` and `ACopyWhoseGrantWentUnansweredIsNotFreedUnseen` in `src/host/fleet/fleet_test.cpp`. The rule about unanswered
grants and lost pages was reasoned out, and has no test of its own.
