# A stale store's rescue closes the way back to 0.4.0

**Found by:** A model, testing [the fix that caused it](upgraded-host-taken-for-old-is-not-rescued.md).

**How it shows.** A fleet goes back to 0.4.0 but keeps one newer store and the hosts' `identity-dir`, both against the manual. After a second upgrade, a program that was missed cannot be brought back. It showed in 7 runs of 7.

**Cause,** by reading. `Store::add_rescue` takes any offer that names a home as proof that its host has been upgraded, even one from an earlier boot.

**Gone with its code.** No store stays usable by 0.4.0 any more. Every earlier one is [migrated](../store-format-3.md) at its first start.
