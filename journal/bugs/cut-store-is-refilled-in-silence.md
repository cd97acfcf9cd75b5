# A donor refilled a cut store, and told no host

**Found by** a model.

**How it showed.** The end of a running donor's store was cut off. Status stayed clean, `ok-to-stop` let another donor go, and pages were lost.

**Cause.** The medium filled the holes without a change of generation. Even an audit would have passed a page whose label survived, since the donor remembered it as intact.

**Fix.** The medium counts the holes that it or its `SIGBUS` handler finds. Reading a generation, which every reply does, first looks at that count. A new hole voids all memory of intact pages, and puts every copy in doubt. A damaged table now does both too.

**Cost.** Hosts check all that donor's copies, once at the cut and once more when the file is full again.

**Tests.** `test_hosts_hear_at_once_of_a_cut_that_no_read_and_no_scrub_has_met` in `tests/faults/stores/test_damage_in_use.py`, and `ACutThatSparesTheLabelsChangesTheGenerationAndFailsTheNextCheck` in `src/donor/store/store_test.cpp`.
