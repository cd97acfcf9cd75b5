# A donor logged into its store

**Found** by a model, testing 0.4.0. Started with descriptors 0-2 closed, a donor wrote its log over its store's header. The next start
emptied the store without a word.

**Cause.** The store was opened as descriptor 1.

**Fix.** Every command first opens `/dev/null` over those that are closed, to be closed again at `exec`, so a program under `farfence run`
finds them as they were. A store has a spare header, and the loss of both is logged.

**Cost.** None.

**Tests.** `test_no_file_takes_the_place_of_a_closed_log` in `tests/faults/stores/test_damage_in_use.py`.
