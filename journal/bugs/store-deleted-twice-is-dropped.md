# A store that was deleted twice was dropped

**Found** by a model, testing the fixes for 0.5.0. A donor's store was deleted, and the new file was deleted while the donor filled it. The donor
started again empty. With two such donors, the program lost its pages.

**Cause.** After the move, the donor closed the new file, and opened the path again.

**Fix.** The medium takes the new file's descriptor, and lives as long as the daemon. If that file has no name either, it moves again.

**Cost.** A donor needs `/proc` to map its store.

**Test.** `test_every_store_is_deleted_again_while_it_is_written_back` in `tests/faults/stores/test_damage_in_use.py`.
