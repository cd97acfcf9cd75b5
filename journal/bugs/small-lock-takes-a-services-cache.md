# A job that locks a little takes half of a service's cache (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** A job locked 12 MiB, and a service fell from 229 MiB to 124-133 within 8 s. It was still 11 MiB short after 44 s. 0.6.1 does the same.

**Cause,** by reading. One overdraft for pins sets `member.pins` for 10 s. `due_to_pins` (`plan.cpp`) then claims the pins and all valued pages, whatever the controller's quota is. The valued pages grow with each one that the job gets, up to its whole fair share.

**Lead.** No fix has been tried. Let pins claim only themselves.

**Test.** `test_a_job_that_locks_a_little_gets_only_that`, in `tests/faults/cache/test_services_beside_jobs.py`, is expected to fail.
