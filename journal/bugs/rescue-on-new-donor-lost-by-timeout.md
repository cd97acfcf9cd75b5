# A timeout on a new donor made pages lost

**Found** by a model, testing 0.4.0. A donor joined and took rescues while the host was away, and was paused when the host returned. After 3 s the host called up to half of the pages lost.

**Cause.** A donor that had never answered was not waited for once it was down. That was meant for dead seeds.

**Fix.** Every address that the host knows of is waited for, until it answers or is forgotten. Status names it, and lists it as a donor so that `forget` finds it.

A donor that is in no seed list and no directory cannot be waited for. So a lost page keeps its version until an access fails, and comes back if a copy turns up first.

**Cost.** While a dead address is in `seeds`, a true loss makes reads wait until that address is forgotten, again after each start of the daemon.

**Tests.** `test_a_donor_that_holds_only_rescues_is_waited_for_and_not_forgotten` and `test_lost_pages_come_back_with_a_donor_that_was_forgotten` in `tests/faults/repair/test_proof_of_loss.py`.

**Still possible.** If the only holder is out of reach, is in no host's `seeds`, and every donor that knew it has restarted, an access in that time gets `SIGBUS`.
No node within reach has any trace of the holder, so the host sees exactly what it sees after a true loss.
