# Forks of a service with a goal shake its neighbours (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** A service with a goal forked once a second, and its children only slept. Another service fell from 170 MiB to 104-121, and a job rose from 25 to 73-90. Quotas reversed twice a second.

**Cause,** by reading. `Steering::follow_goal` sums `written_pages()` over the run, so a child's inherited pages pass for new memory. The controller grants that claim undamped, from the other service. Nobody uses it, so `Tier::reuse` splits it between that service and the job.

**Lead.** No fix has been tried. Count inherited pages once.

**Test.** `test_a_neighbour_with_a_goal_may_fork`, in `tests/faults/cache/test_services_beside_jobs.py`, is expected to fail.
