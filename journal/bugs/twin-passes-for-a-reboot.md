# A twin passes for a reboot (open when room is short)

**Found** by a model, reading the fix for [copied identities](../host-identity.md). While a host's daemon is away, a second machine starts with the same disk, machine id and `listen`.
Donors freed every copy of the first machine's living programs. The second machine was simulated, by a bind mount over the kernel's boot id.

**Cause.** The address and the machine id were the only proof of a reboot, and donors acted on it at once and for good.

**Fixes.**

- The firmware's product UUID is part of a host's home. No disk image carries it, so a twin with another is a new host. It was simulated by a mount too.
- Donors *shelve* an ended boot's copies. Their room counts as free, and they are destroyed only when a grant needs it, oldest first, or when the host is forgotten. A boot that returns gets back what is left, and audits it.

**Costs.** After hosts reboot, a donor keeps using their memory, up to its size. A machine whose product UUID changes becomes a new host at its next boot, and the old one has to be forgotten.

**What is left.** A twin with the same product UUID, or none, still destroys pages if their room is needed before the first machine returns. Donors then see just what a reboot shows them: the same messages from the newcomer, and silence from the
old boot. So they must either use that room or never return a rebooted host's by themselves. Shelved copies are not rescued, and a donor's restart forgets their order. [Rescues](twin-frees-rescues.md) are shelved too.

No further secret helps. Whatever outlasts a reboot is on the disk or in the firmware, and the twin has both. Waiting does not either, since a daemon may be away for any time.
Only an operator's word after every reboot would, and that breaks the promise that a rebooted host's room returns.

**Tests,** in `tests/faults/hosts/test_copied_disks.py`: `test_a_second_machine_with_the_same_disk_id_and_address_frees_nothing`, and `test_a_twin_that_needs_all_the_room_frees_nothing`, which is expected to fail.
`test_another_machine_at_the_same_address_frees_nothing` in `tests/faults/hosts/test_identity.py` has the product UUID.
