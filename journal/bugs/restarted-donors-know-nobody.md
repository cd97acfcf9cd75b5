# Donors that restarted without a seed made no rescue

**Found** by a model, in the simulator. With the host's daemon away and the only seed lost, the two other donors restart. Their pages stayed single.

**Cause.** A donor kept its directory only in memory, and learnt it again from seeds, or from donors that still knew it.

**Fix.** The store's header page has up to 120 other donors' addresses. A new process calls each until it answers or is forgotten, and lists it only once it has answered.

**Cost.** A heartbeat every 10 s to a donor that is gone and not forgotten. Donors that have lost their stores still need a seed, or a call from another.

**Test.** `test_donors_that_restart_after_their_only_seed_is_lost_find_each_other` in `tests/faults/repair/test_rescue.py`.
