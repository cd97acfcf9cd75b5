# Donors rescued a backup's wrong pages

**Found** by a model, by reading, and shown by another. A donor starts from [a backup of a store in use](live-backup-counts-as-a-copy.md) while the host's daemon is away. Donors rescue the foreign pages, and leave the right ones with one copy.
If that donor is lost too before the daemon returns, they are lost. A daemon that returns in time finds the foreign pages by their versions, and repairs.

**Cause.** Donors take a page's latest version for the right one, and nothing in the store said that a body had changed hands since a record was read.

**Fix.** A body has a *tenancy*, which rises when it is used again, and when the last of its clones first writes to it. It is in each label's salt, and in 8 bits of the record's check word that the body's index never needed.
Under a record of another time the pages count as damaged, at any later start, and the other holder fills their places. A copy's digest now checks one page first, or such a body could pass for an equal copy.

**Costs.** After a fork, the first write to each extent that is no longer shared rewrites its 1,024 labels. A backup of a store in use loses all of a body that changed hands while it was read, even the pages that did not change.

**What is left,** by reading. Tenancies wrap, so about one in 128 of the bodies that changed hands many times during a backup still matches. So can one that changed hands across a restart of the donor during the backup. The host's audit finds those, but [a rescue does not](matching-tenancy-is-rescued.md).

**Tried first.** A donor doubted a store that was not closed in order, and kept its copies out of rescues. The doubt ended at the second start, and a store with one zeroed record was not rescued at all.

**Considered, and not built.**

- A salt from the ticket. A body passes from parent to child with its pages, and a label has no room to say who wrote each.
- Bodies that never pass on while the parent lives. Every clone would have to move at the parent's first write, and a body that is freed and used again would still need a salt of its own, for which its record has no room.
- Trusting no copy that its host has not audited since the donor started. A rescue holds one version of each page, so every such extent would need two.

**Tests.** `test_donors_rescue_the_right_pages_beside_a_backup_of_a_store_in_use` in `tests/faults/stores/test_misplaced_pages.py`. As an expected failure it demanded the second copies of the third donor. It now takes them on either other donor, then empties the good one and reads the pages back.
The host and the donor are killed together, so a write can have reached only that donor. The other's older version of that page needs no second copy.
`src/donor/store/store_test.cpp` has `AnOldRecordDoesNotClaimTheBodyThatItsCloneKept` and the two after it.
