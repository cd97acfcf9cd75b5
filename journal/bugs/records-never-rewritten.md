# Damaged records were never written again

**Found** by a model, testing 0.4.0. A store that was truncated in use looked repaired, but was emptied at its next start. Two such stores
lost pages at a clean restart.

**Cause.** Headers and records were written once, and then served from memory. The scrub checked only pages.

**Fix.** Each write to them also goes to a twin in the daemon's memory. The scrub compares 32 pages of them at each step, and all of them
after any damage and at a stop. So it also erases records that should not be there. A difference changes the generation, since pages may
have changed too.

**Cost.** 64 bytes of memory for each copy: 32 MiB at 2 TiB.

**Tests.** `test_a_store_that_was_cut_off_in_use_is_whole_at_the_next_start` and
`test_damaged_records_are_written_again_before_a_donor_stops` in `tests/faults/stores/test_damage_in_use.py`.
