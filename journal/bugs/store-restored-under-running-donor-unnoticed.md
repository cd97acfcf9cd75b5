# Old pages passed the scrub

**Found** by a model, testing 0.4.0. A backup was copied over a running donor's store. `ok-to-stop` then agreed to the other donor's reboot,
and pages were lost.

**Cause.** A page was checked only against its own label.

**Fix.** The donor remembers 16 bits of each label as it last left it, and any read, audit or scrub that finds another calls the page
damaged. One sum for each body would be smaller, but cannot say which page is wrong. A backup can hold another copy's pages there, whose
versions are higher and so pass an audit, and dropping the whole body would destroy good pages. The first test passed without the fix: its
backup was taken during writes, and the torn pages gave it away.

**Cost.** 0.05% of the store in memory, within the margin that a donor already asks for. One changed page in 65,536 keeps its 16 bits, but
the audit that its neighbours set off finds it if it is older.

**Tests.** `test_a_backup_is_copied_over_a_store_in_use` in `tests/faults/stores/test_damage_in_use.py`.
