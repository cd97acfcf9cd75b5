# An allocation that fitted waited for a silent donor

**Found by** a model, reading the code after an allocation beside a firewalled donor had taken 4.4 s. That run was not reproduced, so it may have had another cause.

**How it showed,** in simulated time. The donors were full when the host last heard them, and have room now. One has just fallen silent. The allocation waits until that one is down.

**Cause.** After a first refusal, `Commitment` waited for word from every donor before it tried again. Only a final refusal needs that.

**Fix.** It first tries again once the sound donors have answered. The manual's 4 s now applies only to an allocation that does not fit on them.

**Cost.** While some donor is not sound, a refusal takes one more round of heartbeats.

**Test.** `AnAllocationThatFitsAfterAllWaitsForNoSilentDonor` in `src/host/fleet/fleet_test.cpp`.
