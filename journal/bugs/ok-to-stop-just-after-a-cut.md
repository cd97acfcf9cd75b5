# For a quarter of a second after a store was cut, its copies still counted

**Found by** a model, in 0.6.0 too.

**How it showed.** A running donor's store was cut short, and `ok-to-stop` was asked about another at once. It said yes in 3 of 8 runs, and that donor's reboot then lost pages. From 0.35 s on it said no.

**Cause.** A donor looked for holes every 250 ms, and not when it answered a heartbeat. Status, `ok-to-stop` and a host that frees a third copy all rely on such an answer.

**Fix.** The donor looks before each. The look takes no lock, so no heartbeat waits for the thread that takes memory.

**Cost.** One `fstat` for each heartbeat.

**Tests.** `test_ok_to_stop_knows_of_a_cut_that_was_made_a_moment_ago` in `tests/faults/stores/test_damage_in_use.py`, and `MediumTest`.
