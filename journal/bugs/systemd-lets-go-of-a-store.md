# After a kill and a bad setting, systemd let go of a deleted store

**Found by** a model, comparing the manual with systemd's.

**How it showed.** A donor whose store had no name was killed, and its next start found a mistake in the settings. The store was gone, and any user could take the port.

**Cause.** systemd closes a unit's descriptors whenever the unit is inactive or failed with no job queued. The mistake gave status 2, which `RestartPreventExitStatus` turns into that. A stop between two starts did the same.

**Fix.** A store that cannot be put at its path has [a keeper](nameless-stores-die-with-their-donors.md), which `KillMode=process` lets outlast the unit.
A kill can also come before there is a keeper, or take it too. So while systemd holds a store for it, a donor exits with 1 instead of 2. The unit then keeps trying, and serves as soon as the mistake is mended.

**Rejected.** `FileDescriptorStorePreserve=yes` needs systemd 254, and Debian 12 has 252. It would also hold the port after a stop, and bring back a store that was removed on purpose.

**Tests,** in `tests/faults/stores/test_keepers.py`: `test_a_kill_is_followed_by_a_bad_setting` and `test_a_unit_whose_store_systemd_holds_does_not_stay_down_for_a_bad_setting`, where a script stands in for systemd.
