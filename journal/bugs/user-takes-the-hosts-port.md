# Any user could keep the host daemon from starting, by binding its port

**Found by** a model that tested 0.6.0. A user's loop bound port 7401 during a restart. Every start then failed, and all programs waited.

**Cause.** The start ended if the operators' port could not be bound, although paging never uses it.

**Fix.** `OperatorsPort` lets the daemon serve without the port, logs why, and tries again each second. It is still an error if root has that very address and no program waits, since that is a mistake in the settings.

**What is left.** While the user keeps the port, the host shows as down, so commands that need its answer say no. A port under 1024 prevents that.

**Tests.** `test_a_user_who_takes_the_operators_port_stops_no_paging` and `test_a_port_that_root_has_taken_is_an_error_only_if_no_program_waits`, which fail on 0.6.0.
