# No room was kept for a donor that the host had not heard

**Found** by the simulator, and shown on the real programs by a model that tested 0.4.0. A host booted while the smallest of three donors was restarting, and was granted 400 MiB where 112 were safe.
When a large donor died later, pages stayed single and writes waited.

**Cause.** The ceiling left out donors of unknown size, and with two donors it keeps nothing back.

**Fix.** A donor's list of its peers has their sizes and failure domains, and the host counts those that it has not heard itself.

**Cost.** Eight bytes a donor, when the list changes. A dead donor that has not been forgotten now lowers the ceiling for hosts that booted later too.

**Left.** Donors keep that list in memory, so it is lost if all the others restart during the absence.

**Test.** `test_room_is_kept_for_a_donor_that_the_host_has_not_heard` in `tests/faults/repair/test_room_for_repair.py`.
