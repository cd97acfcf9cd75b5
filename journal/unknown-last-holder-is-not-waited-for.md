# A last holder that nobody remembers is not waited for (open)

**Found** by a model, reading the rules for [calling a page lost](fresh-proof.md). A donor that is no seed joins while a host's daemon is away, and rescues its pages. It then stops, and every other donor reboots.
When the daemon returns, an access raises `SIGBUS`, although that donor's store has the page.

**Cause.** The host asks every donor that it knows of, and nothing that survives names this one. If it is among the seeds, the access waits, and the same test passes.

**Not fixed.** No fix was tried. Pages that were not touched come back when the donor does.

**Test.** `test_a_last_holder_that_nobody_remembers_is_waited_for` in `tests/faults/test_few_seeds.py` is expected to fail.
