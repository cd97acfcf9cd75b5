# A health check starts a waiting container without its room (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** After an `exec` of `curl --version`, a container left the line, and a `malloc` within its `reserve-room` failed.

**Cause,** by reading, and by the host's log. `exec` gets the run's token before the launcher has opened the run. `Admission::join` takes the check for a straggler, and founds the run with nothing reserved. The launcher's next try joins that.

**Lead.** No fix has been tried. Let only the launcher found a container's run.

**Test.** `test_a_container_waits_for_room_through_a_health_check`, in `tests/faults/containers/test_unusual_containers.py`, is expected to fail.
