# Some ailing donors are gone around too late, or never (open)

**Found by** a model, in 0.6.0.

**How it shows.** With a rack of thirteen donors firewalled, writes waited up to 2.8 s. Beside a link of 2 Mbit/s they waited 1.1 to 1.5 s. When one donor's delay grew to 1.5 s, reads kept waiting that long, and status did not name it.

**Cause,** read from the code and not confirmed. `Trials::trial_due` tries four donors at a time, and stand-ins go to untried ones of the same rack. `Trials::tick` discards a trial at each silence, so a donor whose full queue makes it flap is never found slow. `Pulse` learns any round trip, and a read asks the other copy only after three of them.

**Tests,** expected to fail:

- `test_a_whole_rack_is_firewalled` in `tests/faults/network/test_stalls_beside_bad_links.py`
- `test_a_donors_link_falls_to_2_mbit` in `tests/faults/network/test_stalls_beside_bad_links.py`
- `test_a_donors_answers_come_later_and_later` in `tests/faults/network/test_stalls_beside_bad_links.py`
