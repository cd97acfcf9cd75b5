# Replaced hosts filled the donors' table

**Found by** a model, in 0.6.0.

**How it shows.** Hosts are shut down in order with no pages left, and come back with an empty `identity-dir`, as reimaged machines do. After 4,104 such replacements every donor refused the next host. The remedy that status offered did not help. The test copies one departed host's record in the stores, instead of replacing so many.

**Cause.** `Donor::review_ended_boots` drops an owner without copies only once a later boot with the same home has appeared. A store has 4,096 owner records.

**Fix.** While over half of them are in use, a donor drops those of silent hosts that have neither copies nor reserved room there. Such a host joins again with its next heartbeat. It stays a member, since it may have pages elsewhere, so status shows it as down until it is forgotten.

**Test.** `test_a_new_host_joins_after_thousands_have_been_shut_down_for_good` in `tests/faults/hosts/test_daemon_health.py`.
