# After `state-dir` was deleted, a successor took the dying daemon for a rival

**Found by** a model, in 0.7.0.

**How it showed.** Under a process of 50 GiB, the first takeover after a deletion ended `farfence host` with "this host's daemon is running already". Every program waited.

**Cause.** A daemon marks its state's folder with a lock. The successor had made a new folder, and saw the mark on the old one, which lasts until the kernel has freed the daemon's memory.

**Fix.** A daemon that sees a mark waits until the last one has let go of its descriptors, and then looks again for a second. Folders that a stuck thread of a dead daemon keeps open are passed over. That last part has no test.

**Cost.** Such a takeover waits for the old daemon's memory to be freed. A true rival is refused a second later.

**Test.** `test_a_successor_does_not_take_the_dying_daemon_for_a_rival` in `tests/faults/hosts/test_meddled_state.py`. It is a race, which 0.7.0 lost in one of its two cases.
