# Donors that had all restarted served a snapshot

**Found** by a model, in its own [fix for cloned hosts](../cloned-hosts.md).

**How it showed.** A running host's memory was saved, and the host ran on and stopped. Every donor then restarted with its store, and the snapshot was run. The donors took it for the host. So did any donor if the snapshot's daemon restarted before it had reached one.
The two runs could then destroy each other's pages or, by reading, rarely read them.

**Cause.** A donor kept a host's history only in its memory, and each host daemon began a new one.

**Fix.** Before a donor serves a step, it writes that into the host's record in its store. The host keeps its counts in its state, and the next daemon goes on from them. [The decision](../cloned-hosts.md#through-restarts) says how backups stay usable, and what is left.

**Cost.** A lock and a record of 256 bytes for each bulk or control request, and 24 KiB of state. Speed was not measured.

**Tests.** `test_a_second_run_stops_though_every_donor_has_restarted` and `…_though_its_daemon_restarts_before_it_reaches_a_donor` in `tests/faults/hosts/test_snapshots.py`, on a QEMU guest, and `src/net/history_test.cpp`. `tests/faults/hosts/test_no_false_clones.py` tries to get a false verdict.
