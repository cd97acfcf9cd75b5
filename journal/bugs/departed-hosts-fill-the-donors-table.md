# Replaced hosts fill the donors' table (open)

**Found by** a model, in 0.6.0.

**How it shows.** Hosts are shut down in order with no pages left, and come back with an empty `identity-dir`, as reimaged machines do. After 4,104 such replacements every donor refused the next host. The remedy that status offered did not help. The test copies one departed host's record in the stores, instead of replacing so many.

**Cause,** read from the code and not confirmed. `Donor::review_ended_boots` drops an owner without copies only once a later boot with the same home has appeared. A store has 4,096 owner records.

**Test,** expected to fail: `test_a_new_host_joins_after_thousands_have_been_shut_down_for_good` in `tests/faults/hosts/test_daemon_health.py`.
