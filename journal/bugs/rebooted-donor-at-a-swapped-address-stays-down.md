# A donor that reboots as it swaps addresses with another is listed twice (open)

**Found by** a model. 0.6.0 has it too.

**How it shows.** One donor reboots and another restarts, and each comes back at the other's address. Status lists the first as up, and also as down at `[::]:0`. Commands refuse its name as ambiguous. No page is harmed, and `farfence forget '[::]:0'` clears it.

**Cause.** `Discovery::identify` gives a store up only if a new one of its name answers at its address.

**Why it is open.** To go by the name alone would give up a store on no proof, since two donors can have one name, and the old store may yet turn up with the last copy of a page. We tried no other way.

**Test.** `test_a_donor_reboots_as_it_swaps_addresses_with_another` in `tests/faults/repair/test_proof_of_loss.py`, which is expected to fail.
