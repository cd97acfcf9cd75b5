# One dead flow can make a sound donor count as down (open)

**Found by:** A model, testing [the fix for dead flows](one-bad-flow-hangs-writes.md).

**How it shows.** The one flow that carries an idle host's trials to a donor is dropped. That donor counts as down until the fault ends, and with two donors writes wait.

**Cause,** by reading. A socket changes its port only once another has been answered, and no other sends to a donor that is down.

**Still open.** No fix was tried, and it has no test yet. An answered heartbeat could serve as that proof.
