# After a pause of the host daemon, a small job passed a large one in the line for room

**Found** by a model, which tried each promise of `--wait-for-room` beside each fault.

**How it showed.** A large job waited for room, and a small one behind it. The host daemon was paused for 3 s. In two runs of nine the small job then started.

**Cause.** A run that has not asked for 2 s leaves the line, so the pause emptied it, and the first to be heard again was first.
Each run also says how long it has waited. A request that had lain unread understated that by the pause, and the line kept the first value.

**Fix.** If all have fallen silent, nobody has a turn for a second, as after a restart. A run's place follows the longest wait that it has shown. With only the first of these, one run of nine still failed. With both, none of 24 did.

**Cost.** If the last run in a line is killed, the next to come may wait a second longer.

**Test.** `Line.SoDoesOneThatWasPaused`, which fails without either part. In `Line.OneThatFallsSilentHoldsNobodyUpAndGetsItsPlaceBack`, the job that passes now goes on asking, as a real one does. It had been silent too.
