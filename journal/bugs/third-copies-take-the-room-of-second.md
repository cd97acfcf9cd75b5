# Third copies take the room that second copies need

**Found by** a model, in 0.6.0.

**How it shows.** Twelve donors in four racks are over 80% full, with runs of two and of three copies. A rack fails while a host's daemon is down. The free room would hold every second copy, but third copies fill it. Tens of MiB then keep one copy for good. A host that is merely idle can lose the same race.

[On separate machines](../separate-machines-0.6.md), third copies were also back while 12 GiB lacked a second. Nobody has traced that.

**Cause.** `Rescuer::plan_offers` takes an absent host's extents in the order of their ids, whichever copy they lack. A running host's `HostRoom::ceiling_for_third` yields only to hosts whose heartbeats say that they repair. Afterwards nothing gives up a third copy for a second.

**Fix.** A second copy that finds no place [asks for room](../making-room.md), whether a host or a donor is making it. Third copies leave that room alone, and give theirs up to it. Donors also offer every second copy before a third, and free a rescue that is a second copy only for a host that lacks one.

**Cost.** Some more third copies give way than had to, and are made again. Hosts and donors of 0.6.0 neither ask nor give way. Nor does [a host that is down](absent-host-keeps-its-third-copies.md).

**Tests.**

- `test_donors_rescue_second_copies_before_third_ones` in `tests/faults/repair/test_room_for_thirds.py`
- `test_third_copies_leave_room_for_the_second_ones_of_an_absent_host` in `tests/faults/repair/test_room_for_thirds.py`
- `TheLastRoomGoesToASecondCopyBeforeAThird` and the next two in `src/donor/rescue_test.cpp`
- `simulator.racks.thirds`
