# Donors rescue a backup's wrong pages (open)

**Found** by a model, by reading, and shown by another. A donor starts from [a backup of a store in use](live-backup-counts-as-a-copy.md) while the host's daemon is away. Donors rescue the foreign pages, and leave the right ones with one copy.
If that donor is lost too before the daemon returns, they are lost. A daemon that returns in time finds the foreign pages by their versions, and repairs.

**Cause.** Donors take a page's latest version for the right one. Only the host can tell a copy that missed a write from one that has a relative's page.

**Considered, and not built.**

- A salt from the ticket. A body passes from parent to child with its pages, and a label has no room to say who wrote each.
- Bodies that never pass on while the parent lives. Every clone would have to move at the parent's first write, and a body that is freed and used again would still need a salt of its own, for which its record has no room.
- Trusting no copy that its host has not audited since the donor started. A rescue holds one version of each page, so every such extent would need two.

**Test.** `test_donors_rescue_the_right_pages_beside_a_backup_of_a_store_in_use` in `tests/faults/test_foreign_pages.py`, which is expected to fail.
