# A parted copy could turn read-only again

**Found** by a model, by reading. It was not seen to happen.

Under `--commit touch`, a process repairs a shared extent by cloning a copy that a relative offers. If the relative has meanwhile taken room of its own for that copy, the clone makes it read-only again, and its room is no longer kept.

**Cause.** A donor bars the clones that were numbered before a parting. But `Relatives::repair_together` gave up the lock on the offers before it numbered its clone, so a whole parting could come between.

**Fix.** It keeps the lock until the clone has its number.

**Cost.** Relatives wait that much longer for the lock.

**Test.** None. A thread would have to be stopped between two statements for as long as another takes to send a request.
