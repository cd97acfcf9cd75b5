# A run's deleted terms were not put back

**Found by** a model, in 0.7.0.

**How it showed.** A `run-N` folder in `state-dir` was deleted, and the daemon restarted. The program lived on without its name, reservation and limits.
Looking for more of the kind, we found that a run of only small processes lost its terms even when the whole state was deleted.

**Cause.** The second names were used only if a living process's page table or the host's file was lacking. The start then removed the terms' second name too.

**Fix.** Lacking terms count as well, and a run lives if its founder does or its tie is held. The empty files that name a run's holders have no second names, so a takeover takes the founder and each paged process for one.

**Cost.** A deleted state now comes back for small programs too, so it is given up only once they have ended.

**Test.** `test_a_run_keeps_its_deleted_terms` in `tests/faults/hosts/test_meddled_state.py`.
