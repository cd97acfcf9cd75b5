# Pages from before a host's reboot passed audits

**Found** by a model, by reading, and shown by another. A backup from before a host's reboot overwrote a store's bodies, and the donor was killed before it noticed. After its restart status was OK, and reads waited for ever once the other donor was lost.

**Cause.** Versions began again at each boot, so the old pages looked like writes that had overtaken the audit.

**Fix.** Each daemon's versions begin no lower than half the nanoseconds since 1970, which rise far faster than a host uses them. An earlier boot's pages are then merely outdated.
If the clock has gone back to before that boot, they are still shown up by their [tenancy](backups-pages-are-rescued.md), unless that matches by chance.

**Rejected.** A count of boots in the top bits. It would be in `identity-dir`, which can come from a backup too.

**Test.** `test_a_donor_that_starts_on_pages_from_before_a_reboot_does_not_count_them` in `tests/faults/stores/test_misplaced_pages.py`. Two tests beside it needed foreign pages with later versions, and now take them from a host that started later.
