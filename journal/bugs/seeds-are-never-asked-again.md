# A host never asked a seed's address again

**Found** by a model, testing this release; 0.4.0 has it too. Donors moved to new addresses one by one, and the old ones were forgotten. When all later returned at once to the host's seeds, reads waited for good.

**Cause.** Seeds were entered only at the daemon's start. After that only a donor could name an address, and none answered.

**Fix.** While no donor is up, the host sends an empty trial each second to every seed that it has no entry for, and enters one that answers.
Entering them all at once was rejected on paper: a forgotten seed that stays silent would hold up every census, so no page could be called lost.

**Cost.** One small message a second for each such seed, while the host is cut off.

**Test.** `test_a_host_finds_donors_that_return_to_its_seeds` in `tests/faults/donors/test_changed_addresses.py`.
