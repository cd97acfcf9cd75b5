# A donor advertised more than its tmpfs held

**Found** by a model, testing 0.4.0. Three donors of 224 MiB each had a tmpfs of 132 MiB. Hosts filled them nearly to the brim, and after one death pages stayed single and writes waited.

**Cause.** A donor's capacity followed its memory limits, but not its tmpfs, until a grant failed. Hosts keep back a part of the capacity, so that room did not exist.

**Fix.** The capacity is at most the size of the tmpfs, which is read again four times a second. Status shows it.

**Cost.** Such a fleet refuses memory sooner.

**Left.** Donors that share a tmpfs, a machine or a cgroup each advertise up to all of it, and lower that only once a grant has failed.

**Test.** `test_a_donor_lends_no_more_than_its_tmpfs_holds` in `tests/faults/repair/test_room_for_repair.py`.
