# An upgraded host's pages were not rescued

**Found** by a model, testing [the fix for an earlier release's pages](old-pages-rescued-into-new-stores.md), which caused it. A donor was stopped while 0.4.0's programs ended, and started again only while the upgraded host's daemon was away.
It took rescues for that host. When the other holder rebooted, they stayed single beside two empty donors.

**Cause.** The donor told the host's release by its own record of the host, which was from before the upgrade and had no home. So it asked for stores of format 1.

**Fix.** A rescue whose offer names a home puts that home in the record. The copies from before the upgrade are of a boot that has ended, so no earlier release needs them.

**Test.** `ARescueShowsThatItsHostHasBeenUpgraded` in `src/donor/rescue_test.cpp`.
