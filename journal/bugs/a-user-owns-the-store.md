# A user could own a donor's store

**Found by** a model.

**How it showed.** A user made an empty file at the default path. The donor kept its pages there, and the user could read and destroy them.

**Cause.** The donor set the file's mode, and never looked at its owner.

**Fix.** Owner and mode are checked on the open descriptor, and a store that another user can write is refused. A refusal would let that user keep the donor down. So at the default path, and at the names that derive from any store's, the donor swaps its own file in with one `renameat2`, and leaves the user's under a random name.
A mount unit with a new default path was rejected: after a rollback, 0.6.0 would have looked at the old path, and started empty.

**Cost.** A store must belong to the user that the donor runs as. A user can still fill `/dev/shm`, or mount a FUSE file system at the path. A tmpfs of its own, as the manual sets up, prevents both.

**Tests.** Those of the default path and of refusals in `tests/faults/stores/test_other_users.py`.
