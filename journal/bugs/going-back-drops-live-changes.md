# Going back to 0.6.1 drops every `set-host` change (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** A run that was not running had been given `--reserve spare=8M~5%`. 0.6.1's `--check-config` passed. A cache of 96 MiB then fell to the file's 32, and a service lost its 48 MiB. Upgrading again brought neither back.

**Cause,** confirmed by leaving the goal out. `LiveChanges::save` writes the goal into `changes.json`. 0.6.1 cannot parse that entry, and clears all changes.

**Lead.** No fix has been tried. Keep goals under a key that 0.6.1 ignores.

**Test.** `test_a_goal_for_an_absent_run_costs_no_other_change`, in `tests/faults/upgrades/test_going_back.py`, is expected to fail.
