# A supervisor that could get no daemon went on feeding the watchdog

**Found** by a model. With its release deleted or its successor stopped, programs waited for good under a unit that looked healthy. Status did not show the missing successor.

**Cause.** The watchdog was fed once any daemon had served. Nothing bounded the retries, or watched a successor.

**Fix.** The supervisor has [one rule](../one-rule-for-the-supervisor.md). It feeds the watchdog only while a living child holds the turn, and status has `NO_SUCCESSOR`.

**Cost.** With no service manager, a host whose supervisor has given up stays down.

**Test.** `test_with_no_successor_to_be_had_status_says_so_and_the_supervisor_ends_with_the_daemon`, `test_a_stopped_successor_is_replaced` and `test_a_release_that_cannot_start_costs_nothing_through_many_deaths` in `tests/faults/hosts/test_supervision.py`, and `src/cli/supervisor/supervision_test.cpp`.
