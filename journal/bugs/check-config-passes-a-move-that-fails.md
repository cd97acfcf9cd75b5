# `--check-config` passed though the state could not move

**Found by** a model, in 0.7.0.

**How it showed.** A host of 0.6.1 had a tmpfs mounted at `/run/farfence-state`, or a file in that folder. The check passed, the old daemon was stopped, and every new one ended with "cannot move".

**Cause.** The move must remove that folder. The check looked only at its owner.

**Fix.** `check_can_move` in `src/host/state/state_place.cpp` examines all that the move needs: both parents can be written, and the new place is on the same mount and can be emptied. The check and the start both call it.

**Cost.** None.

**Test.** `test_the_check_fails_if_the_move_would` in `tests/faults/hosts/test_meddled_state.py`.
