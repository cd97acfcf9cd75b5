# A refused `set` removes a reservation (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** `set graph --slowdown 5% --reserve 0` failed, since the host was of 0.6.1. The service was left with no reservation and no goal, as a job.

**Cause,** by reading. `set` sends the whole request, and learns only from the reply that the host knows no goals. 0.6.1 ignores the unknown key, and carries out the rest.

**Lead.** No fix has been tried. Check the host's release first. The command's survey has it.

**Test.** `test_a_refused_goal_changes_nothing`, in `tests/faults/upgrades/test_going_back.py`, is expected to fail.
