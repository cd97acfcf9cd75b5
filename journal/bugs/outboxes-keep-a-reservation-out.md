# Neighbours' empty outboxes keep a reservation out of a cgroup (open)

**Found by** a model, testing [the cgroups' accounts](../cgroup-account.md). On 0.6.0 the cgroup killed a program instead.

**How it shows.** A job's 14 writers left 76 to 92 MiB of outbox slots charged to a cgroup of 256. A reservation of 175 MiB, even a configured one, was refused for that "local memory".

**Cause,** read from the code. A slot that has been used keeps its memory until its process ends. No fix was built. The daemon would have to punch the free slots beyond `Outbox::capacity` out of the channel's file.

**Test,** expected to fail: `test_neighbours_that_have_sent_pages_out_leave_room_for_a_reservation` in `tests/faults/cache/test_reservations_in_cgroups.py`.
