# A twin machine freed the first one's rescues

**Found** by a model, by reading, and shown by another. [A twin](twin-passes-for-a-reboot.md) started while a host's only copies were rescues, and they were destroyed at once.

**Cause.** Rescues stay through a change of boot, since they may be the new boot's. The twin knew none of their tickets, and freed them as rubbish.

**Fix.** A copy remembers the boot under which it was added. If another boot frees it, it goes to the shelf.

**Cost.** A donor that restarts takes shelved rescues for live ones, until the host frees them again.

**What is left,** by reading. A donor that had missed the first machine's last reboot shelves them under the boot before, and so gives them back only when it restarts.

**Test.** `test_a_twin_leaves_the_first_machine_its_rescues` in `tests/faults/hosts/test_copied_disks.py`.

**Since 0.6.0** [each boot is an owner of its own](../host-identity.md), so this rule is gone, and the tests ask only that the host is served and no page freed.
