# A deleted user kept every program on a host waiting

**Found by** a model. 0.6.0 has it too.

**How it showed.** `set-host` gave a reservation to a user, who was then deleted. After the next crash or restart no daemon would start, and `set-host --unreserve` needs one. A directory service that is down does the same.

**Cause.** [A failed look-up](missing-user-keeps-the-host-down.md) ended the start, whether or not programs were waiting.

**Fix.** If the state has runs, the daemon starts, and says whom it cannot find. The reservation is then for the user of the run that has it, or else for root alone. Without runs the start still fails and is retried, so that a boot waits for its directory service.

At first that lasted until the next `set-host` or restart, and a model showed that an outage of two seconds then locked a service out. The daemon now looks the users up again each second, until it has found all.

**Cost.** Such a user [can stay locked out](returned-user-stays-locked-out.md).

**Test.** `test_programs_are_taken_over_though_a_reservations_user_cannot_be_found` in `tests/faults/hosts/test_hindered_starts.py`.
