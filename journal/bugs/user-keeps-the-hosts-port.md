# A user who keeps the host's port hides it from operators (open)

**Found by** a model, as what was left of [a user's hold on that port](user-takes-the-hosts-port.md).

**How it shows.** A user bound the operators' port while the daemon was stopped. The next daemon served its programs, but status showed it as down.

**Cause,** by reading. Nothing holds the port between two daemons, and operators have no other way to the host.

**Lead.** No fix has been tried. Let systemd hold the socket.

**Test.** `test_a_user_cannot_hide_a_host_by_taking_its_port`, in `tests/faults/hosts/test_operators_port.py`, is expected to fail.
