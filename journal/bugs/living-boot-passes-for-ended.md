# A donor took a living boot for an ended one

**Found by:** A model, testing the unchanged programs.

**How it showed.** A host came back from a reboot with no path to one donor. With `free-ended-boots` set, that donor freed each rescue of the new boot, and a second death lost pages.

**Cause.** A boot that the donor had never heard counted as earlier than one that it had.

**Fix.** Such a boot has ended only if another from its home calls after the donor has learned of it.

**Cost.** None known.

**Tests.** `test_a_donor_keeps_the_rescues_of_a_boot_that_it_has_never_heard`, in `tests/faults/reports/test_forgetting.py`.
