# Status counts room that is not there (open)

**Found** by a model. Other files hold part of each donor's tmpfs, or donors share one that is smaller than their sizes together. Status is OK and `ok-to-stop` says yes, but after the stop pages stay single and writes wait. 0.4.0 does the same.

**Cause.** A donor advertises what its tmpfs could hold if it were empty, for as long as it can get one more body.

**Not tried.** Advertising what it holds plus what is free would cover other files. But hosts also derive placement and ceilings from that number, which would then move with every other program's memory, so it needs a field of its own.
Donors that share a tmpfs would still each count the same free memory.

**Test.** `test_room_that_other_files_have_does_not_count_for_repair` in `tests/faults/test_backing.py`, expected to fail.
