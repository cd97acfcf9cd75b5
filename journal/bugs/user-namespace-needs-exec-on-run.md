# A container with a user namespace cannot start with Debian's `/run` (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** runc 1.1.5 failed to mount `/dev/farfence/run`, with "operation not permitted".

**Cause,** confirmed by leaving `noexec` out. `own_mount` (`src/container/edits.cpp`) asks for `ro`, `nosuid` and `nodev`. runc remounts with just those, which would clear a flag that is locked in a user namespace.

**Lead.** No fix has been tried. Ask for `noexec` on the socket's folder.

**Test.** `test_a_user_namespace_goes_with_a_socket_on_a_noexec_mount`, in `tests/faults/containers/test_unusual_containers.py`, is expected to fail.
