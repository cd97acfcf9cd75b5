# A slow backup passed audits with other programs' pages

**Found** by a model, testing the fixes for 0.5.0. While `tar` read a running donor's store, some bodies were freed and given to another program. The donor was later started from that backup, its audits passed, and reads waited for ever once the other donor was lost.

**Cause.** The records were older than the bodies, and an audit accepted any later version.

**Fixes.** [An earlier one](live-backup-counts-as-a-copy.md) had cured this for the same host's pages, by their versions. Another host's may have any version, and still passed. So a body's salt now includes its owner, and a body that two hosts' records name is emptied at the start.

**Cost.** One hash when a body is handed out.

Pages from before a reboot [needed another fix](earlier-boots-pages-pass-audits.md).
The salt cannot have the boot, since a rescue outlasts one and its clones share its body.

**Tests,** in `tests/faults/stores/test_misplaced_pages.py`: `test_a_donor_starts_on_records_whose_bodies_another_program_has_since_used` and `test_a_donor_that_starts_on_another_hosts_pages_does_not_count_them`.
