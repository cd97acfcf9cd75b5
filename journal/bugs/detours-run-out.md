# Repair stopped after two targets that could not reach the source

**Found** by a model, testing 0.4.0. With a cut between two racks of donors, up to a third of a dead donor's contents stayed single. With three donors, `fork` waited without end.

**Cause.** The dead copy, the source and two stranded targets took all four slots.

**Fix.** A stranded copy makes way. It is freed if every write that it took also went to two other failure domains, and otherwise becomes a spare.
The host remembers the cut for 30 s, and places copies around it. A `fork` fails once an extent has been stranded for 10 s.

**Cost.** While no donor can reach a source, its extents keep two useless copies each, one of which is replaced again and again.

**Tests.** `test_repair_tries_one_donor_after_another_until_one_reaches_the_source` and `test_a_fork_is_refused_if_no_donor_can_reach_the_last_copy` in `tests/faults/repair/test_freeing_copies.py`.

**A first try** chose again at random. Donors that cannot fill their copies stay the emptiest, so they won nearly every draw, and some of eight extents were still single after 60 s.
