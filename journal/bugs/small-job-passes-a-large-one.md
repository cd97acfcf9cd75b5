# A small job passes a large one when a donor falls silent (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** One donor of five was paused for 4 s while two jobs waited. The later, smaller one started.

**Cause,** by reading. The try of the first in line waits about 3 s for the silent donor, in `Admission::reserve_room`. Its launcher cannot ask again meanwhile, so `RoomLine::drop_the_silent` drops it after 2 s.

**Lead.** No fix has been tried. Never drop a job whose try is under way.

**Test.** `test_the_line_keeps_its_order_while_a_donor_is_silent`, in `tests/faults/repair/test_room_line_in_trouble.py`, is expected to fail.
