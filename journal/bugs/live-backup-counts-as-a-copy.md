# A backup of a store in use counted as a copy

**Found** by a model, testing the fixes for 0.5.0. A running donor's store was copied while a program forked, and the donor was later restored from that. Status was OK, the other donors were rebooted in turn, and the program waited for ever.
A donor that is killed just after a backup has overwritten its store leaves the same kind of file.

**Cause.** A copy's record was older than its body, which had passed to the child. The child's pages were sound and had later versions, and an audit accepted any later version, since a write may be under way.

**Fix.** A sync carries the host's last version. A page that is later than the one wanted, but no later than that, cannot be the copy's own. The donor forgets it, first separating the copy from any clone, and takes no such page from a source.

**Rejected.** A salt that changes with each use of a body. Here the body changed hands without being freed.

**Cost.** 8 bytes in a sync, and one more pass over a copy's labels. While a host is away, donors [tell such pages by their tenancy](backups-pages-are-rescued.md).

**Tests.** `test_a_backups_records_are_older_than_its_pages` in `tests/faults/stores/test_backups.py`, and `ASyncShowsUpAnotherCopysPagesAndLeavesThemToAClone` in `src/donor/store/store_test.cpp`.
