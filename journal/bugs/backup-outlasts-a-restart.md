# A backup's pages outlasted a restart

**Found** by a model, reading the fixes for 0.5.0, and shown in a unit test only. A backup is copied over a running donor's store, and the donor
stops before any audit. A body that had passed to another copy then had the first one's pages, and their higher versions would pass audits.

**Cause.** A donor that stopped wrote its records again, but left the backup's pages under them. Only its memory could tell those from its own.

**Fix.** If it has found any damage since its start, it checks every label against its memory before it stops.

**Cost.** Such a stop reads 0.8% of the store.

**After a kill** such pages remain, and [audits and checksums](hot-backup-counts-as-a-copy.md) have to find them.

**Test.** `PagesFromABackupDoNotPassForALaterCopysAfterAStop` in `src/donor/store/store_test.cpp`.
