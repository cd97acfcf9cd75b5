# Third copies take the room that second copies need (open)

**Found by** a model, in 0.6.0.

**How it shows.** Twelve donors in four racks are over 80% full, with runs of two and of three copies. A rack fails while a host's daemon is down. The free room would hold every second copy, but third copies fill it. Tens of MiB then keep one copy for good. A host that is merely idle can lose the same race.

[On separate machines](../separate-machines-0.6.md), third copies were also back while 12 GiB lacked a second. Nobody has traced that.

**Cause,** read from the code and not confirmed. `Rescuer::plan_offers` takes an absent host's extents in the order of their ids, whichever copy they lack. A running host's `HostRoom::ceiling_for_third` yields only to hosts whose heartbeats say that they repair. Afterwards nothing gives up a third copy for a second.

**Tests,** expected to fail:

- `test_donors_rescue_second_copies_before_third_ones` in `tests/faults/repair/test_room_for_thirds.py`
- `test_third_copies_leave_room_for_the_second_ones_of_an_absent_host` in `tests/faults/repair/test_room_for_thirds.py`
