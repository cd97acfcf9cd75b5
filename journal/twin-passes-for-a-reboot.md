# A twin passes for a reboot (open)

**Found** by a model, reading the fix for [copied identities](host-identity.md). While a host's daemon is away, a second machine starts with the same disk, machine id and `listen`.
Donors free every copy of the first machine's living programs. The second machine was simulated, by a bind mount over the kernel's boot id.

**Cause.** The address and the machine id are the only proof of a reboot. With another machine id, the same test passes.

**Not fixed.** No fix was built. Donors would have to keep a rebooted host's room until an operator frees it, or hosts would need an id that no image carries.

**Test.** `test_a_second_machine_with_the_same_disk_id_and_address_frees_nothing` in `tests/faults/test_lookalikes.py` is expected to fail.
