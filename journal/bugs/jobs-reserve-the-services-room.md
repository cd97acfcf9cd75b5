# Jobs reserve the room that is kept for services (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** Jobs reserved 1,008 of about 1,020 MiB, where without the option they were stopped at 896. A service's next `mmap` gave `ENOMEM`.

**Cause,** by reading. `HostRoom::judge_reservation` is not told the run's class, and judges by the services' ceiling.

**Lead.** No fix has been tried. Pass it the class.

**Test.** `test_jobs_that_reserve_room_leave_some_for_services`, in `tests/faults/repair/test_room_line_in_trouble.py`, is expected to fail.
