# A backup's foreign pages are rescued if their tenancy matches

**Open.** Found by a model, reading [the fix that brought tenancies](backups-pages-are-rescued.md).

**How it shows.** A donor starts on a backup of a store in use, while the host's daemon is away. If another copy's pages pass their checksums there, donors take them for the latest and rescue them. The right ones have one copy until the daemon returns.

**Cause.** A tenancy has 8 bits, and a donor that starts draws those of its free bodies at random. So one can match by chance, if the body changed hands many times during the backup, or across a restart.

**Not tried.** A record has no room for a longer tenancy.

**Test.** `test_so_they_do_if_a_tenancy_matches_by_ill_luck` in `tests/faults/stores/test_misplaced_pages.py` is expected to fail. It simulates the chance, by taking the salt out of the checksums.
