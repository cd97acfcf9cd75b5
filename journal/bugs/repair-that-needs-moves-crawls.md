# A repair that needs moves takes over ten minutes, and holds up writes

**Found by** a model, in 0.6.0.

**How it shows.** Three racks have two donors each, and two racks lose one in turn. With 360 GiB on one host, the second repair went at 31 MiB/s and needed about 900 s. With 26 services of 1 GiB, single writes waited up to 32 s. The donors were unbacked, and the memory sparse.

**Cause.** Each repair must wait for `moves_to_make_way`, and `Balancer::tick` starts eight moves a second, as it does for idle rebalancing. A waiting write neither hastens the moves nor gets the next free place.

**Fix.** Those moves no longer come from the balancer. Hosts [make the room that is wanted](../making-room.md) as fast as they repair, donors rank such a move as a repair, and a copy that an access waits for gets the next free place.

**Cost.** A host sends up to ten heartbeats a second to each donor on which it wants or makes room.

**Tests.**

- `test_a_repair_that_needs_moves_is_on_course_for_ten_minutes` in `tests/faults/repair/test_slow_repairs.py`
- `test_writes_go_on_during_a_repair_that_needs_moves` in `tests/faults/repair/test_slow_repairs.py`
- `test_a_modelled_repair_that_needs_moves_keeps_to_the_sizing_rule` in `tests/scale/test_scale.py`
