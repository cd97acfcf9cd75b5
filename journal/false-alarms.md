# Overload that is taken for failure

**Problem.** On [300 starved hosts](where-the-time-goes.md), healthy donors were called late, silent or slow 12,000 times, and hosts "repaired" 100 GiB. That was before [the shared windows](donor-windows.md). Does it remain?
All figures here are **simulated**, and are single runs.

## Seeing it in the model

The model lacked three things that the real run had.

- **Stolen time** (`--stolen`). A node stands still for a part of the time, in log-normal pauses: half are under 4 ms, and one in a hundred is over 80. That spread is a guess.
- **Scattered writes** (`--writes`). Scans touch few extents, so going around a donor had cost them almost nothing.
- **Copies that must be filled.** The overload runs made each new copy full at once. They still do without `--writes`.

Thirty hosts write 1,000 pages a second each to ten donors, over a round trip of 2 ms. For 120 s, a fifth of the time is stolen from all hosts and from two donors, and those two also keep only a part of their processor time. They need about half of it. The fleet has 2,560 extents.

```
fleet_model overload --seed 1 --hosts 30 --donors 10 --processes 8 --stored 2G --settle 120s --reading-scans 0 --rewriting-scans 0 --faults 20 --writes 1000
  --latency 1ms --lasts 120s --limit 12s --hosts-cores 1 --hosts-keep 1 --donors-cores 0.5 --weak-donors 2 --stolen 0.2 --logs --donors-keep PART
```

| They keep | Late by trials; after a lull; silent | Extents "repaired" | MiB copied | Extents with one complete copy, on average | Writes' p99, ms | Million written |
|---|--:|--:|--:|--:|--:|--:|
| All | 0; 89; 32 | 233 | 0 | 0.02 | 87 | 3.40 |
| 0.4 | 0; 11; 3 | 0 | 0 | 0 | 161 | 3.01 |
| 0.25 | 0; 25; 17 | 25 | 0 | 0.04 | 168 | 2.68 |
| 0.15 | 927; 98; 42 | 5,522 | 769 | 403 | 508 | 2.34 |
| **0.15, with the change below** | 78; 64; 91 | 1,057 | 176 | 33 | 170 | 2.43 |

So there are two different things. No donor was called slow in any run.

## A donor that falls behind

The least window grew by a page for each 4 ms of delay, so that a distant donor would get 1 MiB a second. But a wait at the donor counted too. A donor that could not take that much from every host got more the further behind it fell,
until its queue passed half a second. It was then gone around, caught up, was taken back, and fell behind again: fifteen times for each host.

Now only the time outside the donor widens the window. The last row was made with the network's queues alone in its place. The shipped rule also counts the rest of the way, so that a donor that has always been distant is treated as before.
At 0.25 and 0.4 the change made no difference. What is left at 0.15 is probably the floor of one message for each host, which was not lowered: a process has a page under way in any case.

## A donor that pauses

A pause of over 60 ms cannot be told from a death, and going around it is right: the writes do not wait. It costs a grant and a free for each extent written meanwhile, and the copy that was left out then pulls those few pages.
Every page has two copies throughout. But `repaired_bytes_total` counts 4 MiB for each such extent, and status counts it as single until it has caught up.
With time stolen from all nodes, 20 hosts "repaired" 10 GiB that way in 180 s, and copied next to nothing. The real run's 100 GiB were that count, so we do not know how much of it was traffic.
The model's pages have no versions, so it leaves out those few pages.

| Tried | Outcome |
|---|---|
| A donor's allowance lasts four times as long after each false alarm that recurs, up to 640 s | 303 silences became 252, and 94 became 78. Most are a host's first with that donor. Not kept: a real death would be seen 0.4 s late for minutes |
| The donor tells of its own pauses | Not built. A pause hits all its hosts at once, so they learn together anyway |
| The full allowance for any donor that often hesitates | Not built. On a busy machine every write would then wait 0.46 s at a death |

**Not shown.** The run on separate machines was not repeated. [A later one](calm-on-separate-machines.md) was not calm.

## A checker's false alarm

The simulator's seed 4000000007 once ended with "a donor is not taken back". That donor had restarted four times, so it was distrusted for twice its last life of 25 s, as the manual says, and the checker allowed 30 s. It now waits that out, for that ailment only.
