# Status was OK without room for repair

**Found** by a model, testing 0.4.0, as part of [a drain that spent that room](drain-spends-the-repair-room.md). One of four donors is lost, repaired and forgotten, which leaves the others over two thirds full.
Status named no problem, although the next loss would have left pages single and writes waiting.

**Cause.** Only grants and `drain` compared the fill with the room.

**Fix.** Status warns with `NO_REPAIR_ROOM`, and names each donor without which the others could not hold two copies of everything. That is the sum that `ok-to-stop` does.
It is not the grants' ceiling, which allows for the worst placement. A loss that would leave one failure domain is not named, since no room helps there.

**Cost.** Such a fleet's verdict is WARN.

**Tests.** `test_status_says_when_the_next_loss_could_not_be_repaired` in `tests/faults/repair/test_room_for_repair.py`, and `AFleetIsTooFullOnceTheOthersCouldNotTakeADonorsCopies`.
