# A user can take a donor's port (open)

**Found by** a model.

**How it showed.** A user bound UDP port 7400 while the donor was stopped, and the donor could not start.

**Cause.** Any user may bind a port from 1024 up.

**Narrowed.** The donor leaves its socket with systemd, so the port stays taken through crashes and restarts. A script stands in for systemd in the test.

**Still open** before the first start, while the unit is stopped, and without systemd. The remedy is to `listen` below 1024. Hosts find a donor by its address, so it cannot choose another port. A lower default would cut existing fleets in two. A socket unit cannot know the address in the configuration, and one on all addresses would take datagrams from a donor that listens on all. These were reasoned, and not built.

**Tests.** `test_under_its_unit_a_donor_keeps_its_port_through_restarts`, and `test_a_user_cannot_take_a_donors_port` in `tests/faults/stores/test_other_users.py`, which is expected to fail.
