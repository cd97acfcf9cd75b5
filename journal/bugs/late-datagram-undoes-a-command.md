# A late datagram began a cancelled drain again

**Found by:** A model, testing the unchanged programs.

**How it showed.** A relay held one datagram of `drain` back for 10 s. The donor obeyed it after the drain had been cancelled.

**Cause.** A node knew a repeat only among its last 32 requests, queries included.

**Fix.** A change bears [a stamp from the node's clock](../../docs/protocol.md#messages). Remembering more requests would not have been enough, since the late datagram may be the first to arrive. That is done too, for commands of 0.6.0.

**Cost.** One more round trip for each change. Nodes of 0.6.0 ignore the stamp.

**Tests.** `AChangeIsMadeOnceAndNeverAfterALaterOne` and `OperatorsWhoOvertakeEachOtherAreAllObeyedOnce`, in `src/admin/admin_test.cpp`.
