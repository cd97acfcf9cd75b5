# A second reading of the tests that changed with headroom, three copies and room

A model that had written none of it read the changes to existing tests from `9595cb2` to `786320b`, the new tests on real daemons, and the promises. It ran nothing. The verdicts are of that last commit.

| Test | Verdict |
|---|---|
| `test_donors_restart_at_random_moments` | **Looser,** for [a reason that holds](tests-that-failed-by-chance.md). It looks at a donor through `status`, which waits for all, so the whole fleet recovers about once a second. Only the demand for no refusal was wrong: the former schedule could still be judged on reads, loss and progress |
| The debugger's write in a child may pass | It still fails on any other error, and the parent's case is unchanged. It would no longer tell of a fix |
| The double deaths' bound leaves out writes that a `fork` holds | **Looser.** They have no bound of their own, under any fork. [The open bug](bugs/resumed-fork-holds-writes.md) excuses only resumed ones, and has no expected failure |
| The rigs attach at once | As strict: it keeps small test programs paged. But so no fault test has the default, and `test_small_processes.py` runs on one glibc only |
| `test_a_pause_of_the_daemon_refuses_no_reservation` tries again if it was slow | As strict on the first try. A later one may take the first's low quota for its own, and pause too early to test anything |
| A busy launcher's service is named | Another behaviour, tested more strictly. The former expected failure contradicted a passing test. Without `--owner`, that launcher still keeps the reservation |
| Five marks of fixed bugs are gone | Stricter, with the same bodies |
| The ledger lets children have 2,432 frames beyond a limit, for 384 | As exact, but **`--limit` is weaker** by the headroom. The changelog says so |
| The checker, sieges and the check for leaks | The same for two copies, and stricter for three |
| The simulator excuses waits, `SIGBUS` and kills for lack of room | Only in runs that commit by touch, so former seeds lose nothing. Such a run with three copies is always excused |
| The fleet model's former tests | Their bounds are unchanged with groups |
| Scattered dirty pages share a message | Twice as many messages, by design. The count is still exact |
| Ended runs, overlapping forks' output, lists of threads, priorities, the later release, the store's layout | As strict |

## What could fail, or pass, by chance

None of these was seen to happen.

- `test_two_donors_are_destroyed_at_once_among_other_faults` demands a loss of what may be one extent, which the balancer can move after the victims are chosen. It also admits no refused `fork`, though three of five donors may be slow to start.
- `test_a_write_waits_for_room_to_return` can return the room before any write is refused.

**Wrong guesses.** Several tests go on right after a donor's restart, though heartbeats are seconds apart. That is safe, since a host hears every donor afresh before it answers `status`.
Nor can the balancer move a group in `test_two_deaths_take_just_the_runs_that_were_named`: half of one does not fit under that fleet's mean.

## Later changes, up to `6d69342`

| Test | Verdict |
|---|---|
| Random restarts have a second case that never waits | As strict again, but for refusals, and donors now load sooner |
| Double deaths excuse only a resumed fork's writes | That is now just the open bug |
| Two deaths among other faults lose two extents, and wait until the victims answer; a write is seen to wait for room | Both chances above are dealt with. The further faults begin a little later |
| The real store's snapshot has lost its dirty neighbour | **Looser,** after it failed. Only the cache's simulator now shows a snapshot's headroom coming back from a neighbour |
| The checker counts a recorder's shortfall after its own frees once for each step of its work | Slightly looser, and right: only its own accesses refill those frames. Each eviction is judged as before |

## Promises

Each known issue in the README's tables has its mark. We found no diary in what the manual gained. Five statements said too much, and are mended:
promise 4 in the README, and in the manual, which left out killed children and failed attaching; the link that repair needs with groups; what donors learn of compressed pages; and when a fork holds writes.
