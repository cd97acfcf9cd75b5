# Silent connections cost the daemon a thread each

**Found by:** A model, testing 0.4.0.

**How it showed.** 512 connections of one user that sent nothing raised the daemon from 14 threads to about 500, for 30 s.

**Cause.** Each handshake has a thread, so that none delays another.

**Fix.** A `Handshake` takes one step for each message, and never waits for the next. Between steps its socket lies in the door's `epoll` set. Waiting only for greetings in that way would not have done, since a caller can fall silent after its greeting. A caller that has been silent for 30 s is shut down for reading, and so takes the path of one that hung up.

That alone left the original case failing: it also gave the daemon only 512 descriptors, and the silent callers took them all. So a user's handshakes are now also bounded by an eighth of the daemon's descriptors, and [further callers wait their turn](exec-burst-is-refused.md).

**Cost.** A step that waits for the daemon itself, as for a reservation's frames, still has a thread. A daemon that is stopped now drops the handshakes under way instead of waiting up to 30 s for them, and their callers try again as after a kill.

**Test.** `test_silent_callers_cost_the_daemon_few_threads`, in `tests/faults/cache/test_kept_reservations.py`, and `test_one_users_silent_callers_leave_the_daemon_descriptors_for_another`, in `tests/faults/hosts/test_isolation.py`.
