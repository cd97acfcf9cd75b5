# An allocation's wait grew with the fleet

A model found this, testing 0.4.0. With every donor's bulk port firewalled, an allocation was refused after 52 s with 12 donors and 97 s with 40. The promise is 40 s.

**Cause.** It waited until nearly all donors had been found mute, and they are tried four at a time.

**Fix.** An allocation that has waited 37 s for grants is refused. A pause of the daemon counts as at most one second of that.

**Cost.** A spell that ends later than that now fails the allocation in a large fleet too. A `fork` has no such deadline for its clones' grants.

**Test.** `test_an_allocation_is_refused_in_time_when_many_donors_are_firewalled`.
