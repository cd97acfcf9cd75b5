# Donors that have all restarted serve a snapshot

**Found** by a model, in its own [fix for cloned hosts](../cloned-hosts.md). Open.

A running host's memory is saved, and the host runs on and stops. Every donor then restarts with its store, and the snapshot is run. The donors take it for the host, and take its writes, where they should have it stop. Donors of 0.6.0 do so without a restart. By reading, so does any donor if the snapshot's daemon restarts before it has reached one, and that daemon can displace the first.

Pages that the first run has rewritten no longer open, so accesses to them wait or fail. By reading, a wrong byte needs both runs to give one page the same version, and the reader to meet the other run's copy. Nothing is given away to somebody who watches the network.

**Cause.** A donor keeps a host's history only in its memory, and each host daemon begins a new one.

**Not tried.** Saving the latest step in the store's record of the host, and the counts in the host's state. That must leave a restored backup of either usable.

**Test.** `test_a_second_run_stops_though_every_donor_has_restarted` in `tests/faults/hosts/test_snapshots.py`, which is expected to fail.
