# Some ailing donors were gone around too late, or never

**Found by** a model, in 0.6.0.

**How it showed.** With a rack of thirteen donors firewalled, writes waited up to 2.8 s. Beside a link of 2 Mbit/s they waited 1.1 to 1.5 s. When one donor's delay grew to 1.5 s, reads kept waiting that long, and status did not name it.

**Causes.** Four donors were tried at a time, and stand-ins went to untried ones of the same rack. Each silence discarded a trial, so a donor whose full queue made it flap was never found slow.
And every timeout was a multiple of the donor's own round trip, however long. That may also explain two accesses of 1.1 and 1.2 s after donors' deaths on separate machines, which were never reproduced.

**Fix.** [No donor may keep an answer back for half a second](../bearable-queues.md) beside a prompt witness. A late donor has its whole domain tried. One that falls silent in three trials returns as late. Reads go to the prompter copy.
The three faults then cost at most 0.31, 0.52 and 0.02 s.

**Tests.** `TrialsTest` in `src/host/fleet/fleet_test.cpp`, in simulated time, and these in `tests/faults/network/test_stalls_beside_bad_links.py`:

- `test_a_whole_rack_is_firewalled`
- `test_a_donors_link_falls_to_2_mbit`
- `test_a_donors_answers_come_later_and_later`
