# Telling overload from a fault

**Problem.** On [sixty hosts](promise-check-0.4.md#sixty-hosts-against-030), overload alone made single copies, a slow donor was called deaf, restarts stalled forking programs,
and repair was slower than in 0.3.0.

`tests/scale/overload.py` shows these on one machine. Sixteen hosts of six recorders use four donors, through a tunnel that gives each donor 300 Mbit/s, a queue of 112 ms, and pauses of up to 4 ms.
A temporary count in the tunnel, by kind of message, found most of the causes. All figures are from eight CPUs of a machine that others kept busy. Nothing was run again on separate machines.

## Causes

| Seen | Cause | Change |
|---|---|---|
| Sound donors were late or slow | Trials timed round trips. But programs wait for their answers, so the whole queue forms at the weakest donor, however slightly it is weaker | Three messages leave together, and only their spread is judged (`e593eb2`) |
| Trials took up to 40% of the donors' links | Each hedged read started one, each late answer called a witness, and repeats carried pages | Only bulk timeouts start one, and repeats are empty (`e593eb2`) |
| A slow donor was called deaf | Its full queue dropped every message of pages, and passed heartbeats | The empty repeats pass too, so only a firewall stops them |
| Donors flapped between silent and up | A donor had 60 ms however late it had just been, and was asked every 10 ms | Both stretch for 10 s after a late answer (`625b843`) |
| Several times the packets | A reply that was 10 ms late narrowed the path, ten times a second | A slow echo is good for longer (`ac92921`) |
| Foreign delay lowered the rate | Six spells can be 12 ms | Going below a rate that was told or borne takes 100 ms (`ea45ea9`) |
| Repair had 13% of the links | Its credit was its recent rate plus 8%, and it could not use all of that | The recent rate counts 1.5 times (`8d4ac19`) |
| Forks took 6 s as donors restarted | They waited for a replacement to be filled, although the donor was back | The returned copy is audited at once (`7c173ba`) |

We weighed having donors report their throughput instead. A donor cannot know how much of what it sends arrives, so that would miss a link that is slow outwards.
A donor that is merely distant is no longer called slow.

## Measured

Before is `f79ce55`. The runs of the new code were made as the changes came, so not all of them have every change.

| | Before | After |
|---|--:|--:|
| Every program reads everything: donors called late | 9, 15 | 0, 0, 0, 0 |
| Most memory with one complete copy, MiB | 556, 68 | 0, 0, 8, 0 |
| Accesses a second, thousands | 17, 14 | 21, 27, 20, 18 |
| Filling memory, s | 14-17 | 10-11; twice 17-18 with other forms of the rate's change |
| A donor at 20 Mbit/s: verdicts | 21 deaf | 16 slow, in each of three runs |
| Its longest write, s | 1.43 | 0.07, 0.24, 0.18 |
| Restarts in turn: longest read or write, s | 0.34 | 0.04, 0.09, 0.26, 0.18 |
| Longest `fork`, s | 7.4 | 1.06, 1.06; 6.0-6.4 without `7c173ba` |
| 40 hosts and 12 donors starve on six CPUs: times that a donor was called silent while they fill | 4,495 | 35, 277, 444 |
| In the unit test's queue with `link` set, traffic that wants 60% beside foreign delays of up to 30 ms gets | 39% | 60% |
| The same, with delays of up to 100 ms | 18% | 53% |

On links of 5 Gbit/s that pause for up to 30 ms, 0.3.0, the old code and the new all repaired in 4.6-4.7 s, in one run each. So that slowdown was not reproduced there.

## What did not work

| Tried | Outcome |
|---|---|
| Every cut of the rate waits 100 ms | In the model, a cold start's fault p99 was 2-5 ms, against 0.6-1.0 with quick cuts down to what the link has borne |
| Repair's recent rate counts twice | In the model, one seed of four had a worst second of 0.9 ms, against 0.45 |
| Any late answer stretches the patience, even after a pause of 2 s | `bench failure` cuts that donor off next, and a write then stalled for 466 ms instead of 62. An answer that is over 460 ms late now earns no patience |
| A witness must pass four laps in five | No fewer donors were called late |
| A busy donor may be late, if its answers are far apart | The starved fleet called donors late about 150 times in 5 s, in two runs of three. With the rule back, one run had none |

## What is left

- **A cold start** on links a hundredth as fast as is first assumed overflows their queues for about two seconds. Donors are then called late, up to 128 MiB has one copy, and writes wait up to 2.4 s.
- **A starved fleet** still calls some donors slow or deaf: 43 times in the worst 5 s, where the old code did so up to 4 times. It made 7,000-30,000 accesses a second, against 1,600-7,700.
- **A `fork` waits for its program's repair,** and that program's allocations wait for the `fork`. Beside a slow or firewalled donor that took 2.9 and 2.1 s in the last run. It is the likely cause of the allocation of 1.8 s on sixty hosts.

## The simulator's excuse

It admitted a repair without room after any grant that was made while three donors were damaged. Now another host must have lost every copy of an extent, and a host must report the lack of room (`e3d852a`).
Seed 64012841 then showed a defect that neither form excuses. With two domains, a donor returned empty, and another host was granted the room that its next repair needed (`f3feceb`).
