# Status is OK without room for repair (open)

**Found** by a model, testing 0.4.0, as part of [a drain that spent that room](drain-spends-the-repair-room.md). One of four donors is lost, repaired and forgotten, which leaves the others over two thirds full.
Status names no problem, although the next loss would leave pages single and writes waiting.

**Cause,** by reading. Only grants and `drain` compare the fill with the ceiling.

**Not fixed.** No fix was tried.

**Test.** `test_status_says_when_the_next_loss_could_not_be_repaired` in `tests/faults/test_few_seeds.py` is expected to fail.
