# A backup that its group could write displaced a running donor's store

**Found by** a model, in the fix for stores that other users can write. 0.6.0 does not have it.

**How it showed.** A backup with mode 664 was moved to a running donor's path. The donor drained, where it should have taken its name back. After a restart it served the backup. Done on every donor, that lost pages.

**Cause.** `TmpfsMedium::check_path_is_free` judged the file as one that is to be served, though it was only going to be replaced.

**Fix.** It uses `find_any_store`, which does not look at the mode.

**Test.** `test_every_store_loses_its_name_in_use_and_is_whole_as_soon_as_it_has_it_again` in `tests/faults/stores/test_damage_in_use.py`, whose backups now have that mode.
