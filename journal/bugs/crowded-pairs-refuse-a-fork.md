# A small `fork` is refused in a half-empty fleet

**Found by** a model, in 0.6.0.

**How it shows.** With `group-size = 16M` on nine donors, a large program forks twice. A neighbour of 68 MiB then gets `ENOMEM` from `fork`, while status gives jobs 3 GiB.

**Cause.** The large forks fill one donor to its ceiling, so the neighbour must move a copy off it. `CloneRoom::plan_with` bars each donor that would make a crowded pair, which by then is all of them, and tries no plan without that rule.

**Fix.** If no plan avoids the crowded pairs, it makes one that does not.

**Cost.** That pair then shares more, which lengthens its repair, as it does when a crowded fork needs no move.

**Test.** `test_a_small_fork_finds_room_though_most_pairs_of_donors_are_crowded` in `tests/faults/repair/test_stuck_moves.py`.
