# For a quarter of a second after a store is cut, its copies still count (open)

**Found by** a model, in 0.6.0 too.

**How it shows.** A running donor's store was cut short, and `ok-to-stop` was asked about another at once. It said yes in 3 of 8 runs, and that donor's reboot then lost pages. From 0.35 s on it said no.

**Cause,** read from the code. A donor looks for holes every 250 ms, and not when it answers a heartbeat.

**Not fixed.** No fix has been tried.

**Test,** expected to fail: `test_ok_to_stop_knows_of_a_cut_that_was_made_a_moment_ago` in `tests/faults/stores/test_damage_in_use.py`.
