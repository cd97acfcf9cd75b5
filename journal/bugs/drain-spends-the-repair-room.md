# A drain spent the room for repair

**Found** by a model, testing 0.4.0. One of four donors that were 57% full was drained and removed, with no objection. After the first real loss, pages stayed single and writes waited.

**Cause.** `drain` asked only whether the copies would fit. The ceiling that keeps room for repair stops new grants, and not moves.

**Fix.** `drain` refuses if the rest would be past the ceiling, which it computes with the hosts' own code. `ok-to-stop` does not, since a stopped donor is meant to return.

**Cost.** A fleet near its ceiling needs a new donor before an old one can be drained.

**Left.** Status does not say when a fleet is past its ceiling for another reason, such as a donor that was lost or made smaller.

**Test.** `test_a_drain_leaves_the_room_to_repair_a_later_loss` in `tests/faults/repair/test_room_for_repair.py`.
