# A user who owned a directory above `state-dir` could take the state away

**Found by** a model, by reading.

**How it would show.** An operator sets `state-dir` to `/dev/shm/farfence/state`, and a user has made `/dev/shm/farfence` first. That user can rename the state, and the next daemon can then take no program over. The default path was safe.

**Cause.** Only the directory itself was checked.

**Fix.** The daemon and `--check-config` refuse a `state-dir` below a directory or link of another user's, or below a directory that all may write and that is not sticky. One that root has opened to a group is root's choice.
`identity-dir` may still lie in a user's directory, as it does with `sudo farfence up --dir ~/ff`.
At first only the path as given and its final target were checked. A model then led a chain of two links through a user's directory, so each link is now followed in turn.

**Tests.** `test_so_is_a_state_that_users_could_rename` and `test_so_is_a_state_that_is_reached_through_a_users_link` in `tests/faults/hosts/test_hindered_starts.py`.
