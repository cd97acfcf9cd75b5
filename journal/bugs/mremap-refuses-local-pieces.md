# `mremap` refuses to grow a local piece at far addresses (partly open)

**Found by** a model that tested 0.6.0.

**How it showed.** A file inside a reservation cannot grow in place. A mapping of which a part was once writable and executable gives `EFAULT`. Neither call changes anything.

**Cause.** To the kernel the arena's free pages are taken. The executable part stays local, so `mremap` sees two mappings.

**Fix,** for the file. The free pages above it are ceded and unmapped first, and taken back if the kernel still refuses.

**Left.** The other would have to become far again, by a copy during which its writers wait. Only a far page's can be held.

**Tests.** `FileInAReservation.GrowsInPlaceOrLeavesThePagesAboveUsable`, and `test_it_is_granted_as_natively` in `tests/programs/behaviour/test_refused_layouts.py`, whose case of code is expected to fail.
