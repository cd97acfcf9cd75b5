# A write to memory that has lost every copy can wait for ever

**Found by** a model, in 0.6.0.

**How it shows.** [The simulator](../second-reading-0.6.md) met it with a lost page, a dead donor and an overfull fleet.

**Cause.** The extent needs two new places, and none is granted while the donors are too full. Nothing turns that wait into an error.

**Fix.** When a write has waited for a frame for a minute, behind changed pages of an extent that has no copy anywhere, it raises `SIGBUS`, as a write without room does under `--commit touch`.
On real daemons, a forgotten host that returned to a full fleet showed it after 60.1 s. That was one run.

**Cost.** An operator who adds room after that minute comes too late for the program.

**Test.** `simulator.racks.lost`. The simulator adds room only once every such access has ended.
