# A takeover beside an outage killed a child of `fork`

**Found by** a model's [recorded check](../promises-of-0.7.0.md), once in 1,400 takeovers with overlapping faults. Its message was not kept, so we cannot tell whether this was its cause.

**How we looked.** Three programs forked without pause through 2,104 takeovers of 0.7.0, with 2,110 resumed forks, and no child was killed. Nor was any in 122 takeovers beside donors that were killed and paused at random, since few forks begin then.
Reading showed two ways, and both fail when staged: kill the daemon in mid-fork, and cut the next off from one of two donors, or from both.

**Cause.** The next daemon judged the [resumed fork](../resumed-forks.md) as a new one, and refused it after 4 s without donors. The child exists by then, so a refusal kills it. With one copy in reach it got its snapshot, and was killed when the repair did not come.

**Fix.** A resumed fork waits for donors as long as a read would. A child whose repair cannot be had goes on with one copy, as its parent does, and status counts it so.

**Cost.** While some of the parent's memory has no copy in reach, its other threads' writes wait with the fork.

**What is left.** The child is still killed if pages that it needs are lost, or if others take the room or the run's limit while the daemon is down.

**Test.** `tests/faults/calls/test_forks_through_outages.py`.
