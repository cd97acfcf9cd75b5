# Used slots of an outbox could go uncounted

**Found by** a model, reading the code. It was shown only in a unit test, where 1,888 slots had been used and 1,873 were counted.

**How it would show.** Such slots pass for a cgroup's local memory, and are not freed when the cgroup fills. That is at most what one turn of upkeep lends.

**Cause.** `OutboxMemory` looked at the stack of free slots once a turn. Slots that came back meanwhile hid how low the stack had been.

**Fix.** It notes each slot as that is lent.

**Test.** `PartitionTest.ASlotCountsAsUsedThoughOthersHaveComeBackSinceItWasLent`.
