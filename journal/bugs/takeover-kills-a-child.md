# A takeover beside an outage killed a child of `fork`

**Found by** a model's [recorded check](../promises-of-0.7.0.md), once in 1,400 takeovers with overlapping faults. Its message was not kept, so we cannot tell whether this was its cause.

**How we looked.** Three programs forked without pause through 2,104 takeovers of 0.7.0, with 2,110 resumed forks, and no child was killed. Nor was any in 122 takeovers beside donors that were killed and paused at random, since few forks begin then.
Reading showed two ways, and both fail when staged: kill the daemon in mid-fork, and cut the next off from one of two donors, or from both.

**Cause.** The next daemon judged the [resumed fork](../resumed-forks.md) as a new one, and refused it after 4 s without donors. The child exists by then, so a refusal kills it. With one copy in reach it got its snapshot, and was killed when the repair did not come.

**Fix.** A resumed fork waits for donors as long as a read would. Its child waits for its second copies without limit.
At first we let that child go on with one copy, as its parent does. But an existing test demands that it does not, and took its death for the proof. That test now demands that it neither runs nor dies until a donor is back, and then reads right. A model that had written neither judged it to be as strict.

**Cost.** While some of the parent's memory has no copy in reach, its other threads' writes wait with the fork. If no repair can be had, the child waits until the operator adds a donor or room.

**What is left.** The child is still killed if pages that it needs are lost, or if others take the room or the run's limit while the daemon is down.

**Test.** `tests/faults/calls/test_forks_through_outages.py`.
