# Third copies never return after a stop that was called safe

**Found by** a model, in 0.6.0.

**How it shows.** Twelve donors in four racks are 87% full. `ok-to-stop` agrees to stop a holder of the only run with three copies. Afterwards 32 of its 112 MiB lack their third, beside 96 MiB of free room.

**Cause.** That room is in the racks of the other two copies. `Room::shortage_of_thirds` counts on other copies making way, but `Balancer::plan` makes way only for extents with one copy.

**Fix.** A third copy that finds no place [asks for room](../making-room.md) too, as does one that must leave a draining donor. Every host then moves other copies out of its way.

**Cost.** Those moves may fill the room that is kept for repair. Second copies get it back when they need it.

**Test.** `test_third_copies_return_after_a_stop_that_was_called_safe` in `tests/faults/repair/test_room_for_thirds.py`.
