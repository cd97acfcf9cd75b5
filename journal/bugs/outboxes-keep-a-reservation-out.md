# Neighbours' empty outboxes keep a reservation out of a cgroup

**Found by** a model, testing [the cgroups' accounts](../cgroup-account.md). On 0.6.0 the cgroup killed a program instead.

**How it showed.** A job's 14 writers left 76 to 92 MiB of outbox slots charged to a cgroup of 256. A reservation of 175 MiB, even a configured one, was refused for that "local memory".

**Cause.** A slot that had been used kept its memory until its process ended.

**Fix.** `OutboxMemory` punches the free slots beyond the outbox's capacity out of the channel's file. A new daemon punches all that are free. A cgroup's plan no longer counts outboxes against a reservation, but shrinks them, and the reservation waits for that.

**Cost.** A slot that is used again takes a page fault. Each process that has sent pages out still keeps 256 KiB.

**Test.** `test_neighbours_that_have_sent_pages_out_leave_room_for_a_reservation` in `tests/faults/cache/test_reservations_in_cgroups.py`.
