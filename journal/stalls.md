# Stalls when a donor fails

The targets are 250 ms for any access and 10 ms for a read. Three things missed them: one write in the benchmark, one read
on real processes, and a seventh of the simulator's lone failures.

## A pause passed for a slow link

The benchmark's first kill stalled a write for 348 ms, and its second for 64. We suspected the dying donor's teardown and
its last credit. Both guesses were wrong: the second victim held more memory, and the dead donor was called silent on time.

A log of heartbeats showed the donor that had been *paused* in the phase before with a round trip of 138 ms. On resuming it
answered some thirty queued heartbeats. Each sample was capped at four times the estimate, but the estimate rose with each,
by three quarters. Resends wait for four round trips and hedges for three, so any write that involved that donor and the dead
one waited up to half a second, and held up the resends behind it. By the second kill the estimate had decayed.

| Rule for the estimate | After a pause of 2 s | After many pauses |
|---|---|---|
| Cap each sample | 138 ms, measured | |
| One sample for each backlog, and fall twice as fast as it rises | Under 0.5 ms | Tends to 1.4 ms, which makes a hedge wait 5 ms |
| One sample for each backlog, counted only if the next is slow too (chosen) | Unchanged | Unchanged |

The next heartbeat follows a doubted one in 10 ms, so a link that really is slow is learnt sooner than before.

| At `bd34c87`, six runs on a machine of their own | Paused | Cut off | Killed | A second killed |
|---|---|---|---|---|
| Longest write, ms | 13-77 | 12-70 | 21-70 | 15-89 |
| Longest read, ms | 0.9-7.7 | 1.4-8.4 | 1.7-11.5 | 1.6-11.3 |

The two reads over 10 ms were both in the one run whose virtual CPUs waited 169 s for their host's; in the four runs that waited
under 12 s, no read took over 3 ms.

The same cause fits the read of 713 ms, though that run left no record. We paused a donor for 2 s, resumed it and killed it. The
longest read took 1.5 to 2.3 s before the change and 9 to 10 ms after, in three runs each on an overloaded machine.

## Reads in the simulator

We logged what each slow read was waiting for, in 14 lone failures.

| Seeds | The read waited for | Now |
|--:|---|---|
| 11 | The write-back of its own page, which had been made read-only | The page is mapped at once, write-protected, and stays in the outbox |
| 3 | A frame, while a fork held all evictions for the failed donor's clones | It draws on the fork's overdraft |

For the first, recalling the page as dirty would have been one line. But the kernel moves no page out of a read-only mapping, so
each stall would have left pages that could never go, and enough of those end a process. The price of the cure is one more case
for a new daemon: a protected page that the outbox still names is not clean. The simulator catches that case when it is planted.

Slow reads fell from 19 of 146 lone failures to 1 of 475. That one took 10.06 ms, across its own process's fork, and was not traced further.
In 6,000 further seeds it was 1 of 486.

## Cutting a donor off in the benchmark

nftables would need a namespace and another package, and a switch in the donor would be shipped code that only breaks things. The
benchmark borrows the donor's sockets and puts a filter on them. That cuts one direction only, which to a host looks like both.

## A fork refused on a timeout

A fork waited for repair, and gave up when no extent had become safe for 4 s. On busy cores a donor takes up to 1.6 s to restart,
so two holders that took turns at being away failed forks in a fleet that was a quarter full: 2 runs of the restart test in 16. It was
the second such flake, and the first fix had only restarted the clock more often. Time alone is now no reason to refuse. The fork waits, as an
access to those pages would, unless repair has had nowhere to copy to for 4 s.
