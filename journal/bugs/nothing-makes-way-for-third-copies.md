# Third copies never return after a stop that was called safe (open)

**Found by** a model, in 0.6.0.

**How it shows.** Twelve donors in four racks are 87% full. `ok-to-stop` agrees to stop a holder of the only run with three copies. Afterwards 32 of its 112 MiB lack their third, beside 96 MiB of free room.

**Cause,** read from the code and not confirmed. That room is in the racks of the other two copies. `Room::shortage_of_thirds` counts on other copies making way, but `Balancer::plan` makes way only for extents with one copy.

**Test,** expected to fail: `test_third_copies_return_after_a_stop_that_was_called_safe` in `tests/faults/repair/test_room_for_thirds.py`.
