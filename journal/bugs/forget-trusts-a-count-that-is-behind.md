# `forget` gave up the only copy of 16 GiB without `--force`

**Found by** a model that tested the operator's tools, in 0.7.0.

**How it showed.** A donor was stopped, and its partner died just before `forget` or `ok-to-stop`. The command agreed in 8 of 12 rounds, and the pages raised `SIGBUS`.

**Cause.** The command's own request made the host notice the death, which began a walk. The report was made after 256 extents of it. `ExtentTally::totals` made up for a walk in some counts, but not in `sole_copies` and `sourceless`.

**Fix.** During a walk, those two are raised to what the present view makes of each extent's last known holders. A `fork` that waits for one complete copy goes by the second count too.

**Cost.** For the length of a walk, they count copies that are only unchecked.

**Test.** `test_the_first_status_after_a_death_counts_all_that_rests_on_a_stopped_donor`. 0.7.0 named 1, 2 and 12 GiB of 64.
