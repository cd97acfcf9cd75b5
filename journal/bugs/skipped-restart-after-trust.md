# A host that is not restarted after `trust --add` keeps its old home (open)

**Found by** a model, as what was left of [a recorded heartbeat's power](recorded-heartbeat-ends-a-boot.md).

**How it shows.** Donors were admitted, and the host had the new key file, but the last step, its restart, was left out. A second host then sent the first one's `home`, and a donor took the first one's boot for ended.

**Cause,** confirmed by the restart. A daemon derives a new `home` only when it starts.

**Lead.** No fix has been tried. Have status name such hosts, or let the next boot sign its claim.

**Test.** `test_nor_does_it_if_the_host_is_not_restarted`, in `tests/faults/upgrades/test_first_admission.py`, is expected to fail.
