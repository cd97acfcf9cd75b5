# A twin passed for a reboot

**Found** by a model, reading the fix for [copied identities](copied-identity-frees-live-hosts-pages.md). While a host's daemon is away, a second machine starts with the same disk, machine id and `listen`.
Donors freed every copy of the first machine's living programs. The second machine was simulated, by a bind mount over the kernel's boot id.

**Cause.** Donors took the address and the ids for proof of a reboot. No further secret helps: whatever outlasts a reboot is on the disk or in the firmware, and the twin has both.

**First fix,** in 0.5.0. Donors *shelved* an ended boot's copies, and destroyed them only when a grant needed the room. So a twin still destroyed them on a full fleet, and they were not rescued.

**Fix.** [Each boot is an owner of its own](../host-identity.md), and nothing but an orderly stop, an operator or a setting frees its pages.

**Tests.** `test_a_twin_that_needs_all_the_room_frees_nothing` and its neighbours in `tests/faults/hosts/test_copied_disks.py`, and `tests/faults/hosts/test_reboots.py`.
