# Any user could keep the host daemon from starting, by locking its folder

**Found by** a model that tested 0.6.0. An ordinary user ran `flock /var/lib/farfence sleep inf`. After the next restart every start said that another daemon was using the folder, and all programs waited.
Another model found that a `state-dir` which a user had made first was used as it was, so that user could remove root's page tables.

**Cause.** The lock was an `flock` on the folder itself, which takes only the right to read it. Nothing looked at a folder's owner or mode.

**Fix.** The lock is now on a file of mode 0600 in each folder ([the design](../stuck-processes.md#the-lock)). A folder that is not root's, or that others can write, is refused, by its open descriptor.

**Cost.** `state-dir = "/dev/shm"` is refused. It must be a folder of its own.

**Tests.** In `tests/faults/hosts/test_hindered_starts.py`: `test_a_users_lock_on_a_folder_keeps_no_daemon_out` and `test_a_folder_that_users_can_change_is_refused`, which fail on 0.6.0.
