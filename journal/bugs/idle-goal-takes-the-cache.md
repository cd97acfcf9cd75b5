# An idle service with a goal takes the whole cache (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** After a burst of two seconds and no further touch, a service grew from 70 MiB to 244 of 256. A job whose 160 MiB had fitted fell to 4.

**Cause,** by reading. In `Goal::follow`, `lately_` fades only by the misses that processor time has earned. An idle service earns none, so `keeps_missing` stays true, and `change_for` adds 8% a second.

**Lead.** No fix has been tried. Grow only in steps in which the service has missed.

**Test.** `test_a_service_with_a_goal_does_not_grow_while_it_is_idle`, in `tests/faults/cache/test_services_beside_jobs.py`, is expected to fail. A limit that is lifted before the burst shortens the goal's descent.
