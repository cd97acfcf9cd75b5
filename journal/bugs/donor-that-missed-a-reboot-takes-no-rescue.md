# A donor that missed a host's reboot took no rescue

**Found** by a model, testing the fixes to 0.4.0, which has it too. A donor is stopped while the host reboots, and returns while the host's daemon is away. After one loss the pages stayed single, and a second, 40 s later, destroyed them.

**Cause.** A donor took rescues only for the boot by which it knew the host, and only the host's own heartbeat changes that.

**Fix.** Rescues belong to no boot. Tickets already tell one boot's extents from another's. A change of boot keeps the rescues, and the host frees those that it does not need, as it does any stray.
Letting another donor's word end the old boot was rejected: boots have no order that a donor can check, and freeing cannot be undone.

**Cost.** While the host is away, the returned donor's copies of the old boot are rescued too, and take room until the host is back.

**Tests.** `test_a_donor_that_missed_the_hosts_reboot_takes_rescues` in `tests/faults/repair/test_rescue.py`, and `ARescueOutlastsABootAndDoesNotSpeakForALostOwnersRecord`.

**Since 0.6.0** [each boot is an owner of its own](../host-identity.md), so this rule is gone, and the tests ask only that the host is served and no page freed.
