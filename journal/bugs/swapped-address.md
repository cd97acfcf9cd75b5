# Pages were called lost on the word of the wrong donor

**Found** by a model, testing 0.4.0. During a repair, two donors restarted with their stores at each other's addresses. Thousands of pages raised `SIGBUS`.

**Cause.** A sync named its sources by address. The other donor answered that it had no such copy, and that counted as a denial.

**Fix.** A source carries its donor's generation, and only a reply with that stamp can deny a page. The rest is [the inquest](../fresh-proof.md).

**Cost.** Eight bytes for each source. After a source restarts or finds damage, a verdict waits one heartbeat.

**Tests.** `AnotherDonorAtASourcesAddressDeniesNothing` in `src/donor/donor_test.cpp`. `test_two_donors_swap_addresses_during_a_repair` in `tests/faults/repair/test_proof_of_loss.py` depends on timing:
in its form with two swaps it failed in one of three runs on 0.4.0.
