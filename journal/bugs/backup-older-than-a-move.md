# A host that boots from a backup older than its move is refused

**Seen** once by a model, and staged by another. A host's address changes. The machine is then restored from an earlier backup, old `listen` included, and boots. Donors refuse it, and status shows `HOST_REFUSED`.

**Cause.** Donors know the host by its new home, and have heard a later daemon than the backup knows of. A clone of the old disk that starts at the old address sends just the same, while the real host's programs may be alive.

**Decision.** The refusal stays. It comes before any harm, and status gives the remedy, which makes the machine a new host. With the new `listen` it becomes one by itself. The manual had promised that any backup frees the old pages, and now has this case.

**Rejected.** Letting it in and shelving the old copies, which would let a clone destroy living pages on a full fleet. Taking a new identity after a refusal, since the daemon has by then opened its door and its sessions under the old one.

**Tests,** in `tests/faults/hosts/test_identity.py`: `test_a_machine_boots_from_a_backup_that_is_older_than_its_move`, and `test_a_clone_at_the_address_that_a_host_has_left_frees_nothing` for the reason.

**Since 0.6.0** [each boot is an owner of its own](../host-identity.md), so this rule is gone, and the tests ask only that the host is served and no page freed.
