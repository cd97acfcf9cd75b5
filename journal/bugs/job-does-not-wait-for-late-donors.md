# A job does not wait for donors that are starting (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** With three of five seeds up, a job that fitted the whole fleet ended at once with "the fleet is too small, so no wait would help". The other two came 3 s later.

**Cause,** by reading. `HostRoom::is_too_much` adds up only the donors that somebody has heard. A seed that has not answered counts as no room.

**Lead.** No fix has been tried. Count its room as unknown, and wait.

**Test.** `test_a_job_waits_for_seeds_that_have_yet_to_start`, in `tests/faults/repair/test_room_line_in_trouble.py`, is expected to fail.
