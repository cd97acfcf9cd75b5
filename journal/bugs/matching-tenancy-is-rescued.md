# A backup's foreign pages are rescued if their tenancy matches

Found by a model, reading [the fix that brought tenancies](backups-pages-are-rescued.md).

**How it shows.** A donor starts on a backup of a store in use, while the host's daemon is away. If another copy's pages pass their checksums there, donors take them for the latest and rescue them. The right ones have one copy until the daemon returns.

**Cause.** A tenancy has 8 bits, and a donor that starts draws those of its free bodies at random. So one can match by chance, if the body changed hands many times during the backup, or across a restart.

**Fix.** In [format 3](../store-format-3.md) each tenancy has a random salt of 64 bits, which its records hold.

**Test.** `NorDoesItHoweverOftenTheBodyHasChangedHands` in `src/donor/store/store_test.cpp` pairs an old record with 598 later tenancies of its body, each across a restart. It replaces a fault test that simulated the chance by taking the salt out of the checksums, which no longer makes a page valid anywhere.
