# A fork had no deadline when no donor took pages

**Found** by a model, reading the fix for allocations. With twelve firewalled donors, a `fork` still waited after 40 s.

**Cause.** It waited for its clones' grants, and then for repairs, until every donor had been found mute. That takes longer the more donors there are.

**Fix.** Allocations and forks share one clock, `Standstill`. A fork fails once it has waited 37 s in which none of the extents that it waits for became safe, and no donor granted memory that it had put off.

**Cost.** A fork that would have got through after a longer standstill now fails with `ENOMEM`.

**Test.** `test_a_fork_is_refused_in_time_when_many_donors_are_firewalled`, which takes 40 s.
