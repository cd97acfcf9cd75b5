# A fleet that had changed took a run's reserved room away

**Found by** a model, in five forms. 0.6.0 has the first four too.

**How it showed.** A run got `ENOMEM` within its `--reserve-room`, beside free room, after any of these:
1. A small donor joined two failure domains as a third.
2. A dead donor was forgotten, and the host daemon restarted or ten minutes passed.
3. One donor was drained, and another shrunk.
4. Two losses were repaired, which left too much of the free room in one rack.
5. So many third copies had to give way that it took over 4 s.

**Cause.** A covered claim may use the room for repair, but did so only if the fleet as it now was would have admitted everything and still kept room for a further loss (1-3). It asked other copies to make way only if some were third copies (4). Its patience took no notice of progress (5).

**Fix.** It may use that room whenever all that is committed and reserved fits on the donors that stay. It asks for room whatever the copies are, and waits for as long as more of it comes to fit.

We first measured that progress just after a refused try. It was always zero, since the try's own copies had yet to be freed.

**Cost.** In such a fleet the reserved memory takes room that a further loss would need, as it would if it had been committed from the start. So it does for a forgotten host that returns with its reservations. Status shows `NO_REPAIR_ROOM` then.

**Tests.** In `tests/faults/repair/test_reserved_room.py`: `test_reserved_room_outlasts_the_arrival_of_a_small_third_donor`, `test_copies_move_if_reserved_room_is_left_in_one_rack` and `test_they_go_on_giving_way_for_as_long_as_it_takes`.
