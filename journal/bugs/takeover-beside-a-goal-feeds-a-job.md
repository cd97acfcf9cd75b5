# After a takeover, a neighbour's goal hands a service's pages to a job (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** Within 3 s of a takeover, a service fell from 170 MiB to 119, and a job rose from 57 to 119. The run with the goal stayed at 10. The service was 8 MiB short after 30 s.

**Cause,** by reading. A goal's size is not recorded, so for 10 s `Steering::claim_for_goals` claims frames for all its pages. The other service's quota is cut for that. The frames go unused, and `Tier::reuse` lends half of them to the job.

**Lead.** No fix has been tried. Record the size, or start from what the run holds.

**Test.** `test_a_takeover_beside_a_goal_moves_no_cache`, in `tests/faults/cache/test_services_beside_jobs.py`, is expected to fail. A limit that is lifted before the takeover shortens the goal's descent.
