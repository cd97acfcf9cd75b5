# A write to memory that has lost every copy can wait for ever (open)

**Found by** a model, in 0.6.0.

**How it shows.** [The simulator](../second-reading-0.6.md) met it with a lost page, a dead donor and an overfull fleet. It has not been staged on real daemons.

**Cause,** read from the code and not confirmed. The extent needs two new places, and none is granted while the donors are too full. Nothing turns that wait into an error. There is no test, since no seed meets it any more.
