# `ok-to-stop` and `drain` counted room that no copy could use

**Found** by a model, testing 0.4.0. Of two racks with three donors each, one had retired a donor. `ok-to-stop` allowed the next of that rack to stop, although the
rack could then not hold one copy of everything. Pages stayed single and writes waited. `drain` accepted the same step, and never ended.

**Cause.** The check compared all copies with all capacity, so room in one rack counted for copies that could only go to the other.

**Fix.** A failure domain counts for at most one copy of each extent. What has to fit also includes the copies of donors that are draining or dead, which had been left out.
The check is necessary and not sufficient: with three or more unequal domains, the room that is left may lie beside the surviving copies.

**Cost.** The commands say no more often.

**Test.** `test_room_in_one_rack_is_of_no_use_to_the_other` in `tests/faults/repair/test_room_for_repair.py`.
