# Going around a donor before judging it

Trials have since [been reworked](overload.md).

**Problem.** A firewalled donor stalled writes and allocations for 1.5 s in CI, and for 1.1-1.4 s on ten machines. In another run one donor was called slow when all were.
Restarts in turn stalled writes for up to 0.43 s. [The first design](ailing-donors.md) had one verdict, which had to be both quick and sure.

The figures are from guests of eight cores. We made contention by running six or eight fleets at once on four or eight of them.

## Where the time went

| Cause | How we knew | Change |
|---|---|---|
| Work waited for two failed trials, and then for as many more as it took a witness to be quick. On a busy machine none is | From the code, and the time of the verdict in CI's log | A donor that falls 125 ms behind in its first trial is *late*. Writes and grants go around it, and nothing is copied (`14ccfe3`) |
| A write to a slow donor was sent to its new copy only at its timeout, which grows with that donor's round trip | From the code | Pages that have a new target are sent again within 5 ms (`14ccfe3`) |
| Writes were repeated every 20 ms, and so were whole trial messages. A donor that was short of a core had up to 55 MB of repeats queued, and a grant waited behind them | `/proc/net/udp`. Allocations stalled for 1.4-3.4 s with no ailing donor at all | Repeats double their gap, up to 250 ms, and a trial's repeats are short. The deepest queue was then 1.9 MB (`08ae285`) |
| A donor's bulk threads had nice 0, beside its own audits, repairs and mapping of its store at -10 | `schedstat`: they waited up to 580 ms for a core | They have -9, and the mapping has 0. They then waited up to 75 ms (`08ae285`) |

We first blamed spinning threads. Without them, 8 of 48 tests still failed.

Two other designs were weighed and not built. The outbox could compare the two acknowledgements of each page, but that puts work on every write and leaves out grants.
Grants could use the urgent port, but they take the store's locks and call `fstatfs`, and demand reads would wait for that.

## A verdict that chance cannot give

Since a late donor holds nobody up, the verdict can take two seconds. It takes eight trials, and a trial counts only if the witness carried twelve full messages at under 1 ms a page.
A link of 20 Mbit/s cannot do that within a trial, unless it has saved up a burst of several messages. At most 5 ms is subtracted for distance, because a lasting queue raises the least round trip.

We got several things wrong on the way.

| Seen | Cause | Fix |
|---|---|---|
| A slow donor was not named, in about 1 run of 20 under load and 4 of 6 on an idle machine | We held it to its three quickest answers. A log of each trial showed that the shaper passes a whole message at once, and makes the next one pay | Both sides are judged by twelve answers, and a short trial has two messages (`3d63342`) |
| The same, before we had that log | Its own passes raised the pace that it was held to, and a witness that was held up cleared it. Unit tests show both, but neither was the main cause | `9778ffc`, `3dc7df3`, `bae4cf5` |
| One extent moved while every donor was firewalled | Inferred: a late donor was left out of the mean, which started rebalancing | `48ddf51` |
| With six fleets on two cores, 13 of 360 tests saw repairs before their fault | A donor that was short of a core was called late | Its heartbeat says that requests wait unread, and it is then not gone around. 2 of 648 failed, and neither logged a late donor |

Of those two, one donor took 3 s to restart and was rightly repaired. In the other, one extent was copied, and that was **not traced.**

When no donor takes pages, all are named after six seconds but stay up for 30 s more. The starved form stretches a spell of five seconds to nine, and allocations used to be refused in it.

## Measured

`donors/test_ailing.py` ran ten times on the final code, with eight fleets on eight cores, and all 120 tests passed. So did 240 on the commit before it. Each figure is a run's longest access or allocation.

| Fault | Median, s | Worst |
|---|--:|--:|
| The bulk port is firewalled | 0.24 | 0.35 |
| The donor receives 20 Mbit/s | 0.24 | 0.32 |
| It sends 20 Mbit/s | 0.23 | 0.53 |
| Its tmpfs is filled | 0.16 | 0.25 |
| Large packets vanish on its path, and another donor dies | 0.19 | 0.24 |
| Segmented sends are refused, and a donor dies | 0.22 | 0.31 |

**The starved form still missed one second in 4 of 60 tests,** by 1.03-1.38 s. Reads and writes stall together there, also with no ailing donor. In a later run the host's bulk threads waited up to 1.1 s
for a core, which is the likely cause. Its short spell passed in all five runs. These runs were before the last four fixes.

## Restarts in turn

`stalls.py donor_restarts --hosts 4 --rate 10 --donor-mib 1024`, three runs of each. With no restart, the longest write took 4-9 ms.

| Build | Donors are | Longest write, ms |
|---|---|---|
| Before (`b35d8e8`) | Stopped | 411, 315, 428 |
| Now, but with the old nice values | Killed | 81, 113, 172 |
| Now | Killed | 48, 41, 49 |
| Now. A donor says farewell to its hosts (`2908164`) | Stopped | 27, 39, 22 |

So the nice values matter by themselves: after its return, a donor's audits kept its one core from the writes. The first step has the thinner repeats and the redirected writes, but also other changes of the same day.
The default size overloads eight cores even without restarts. There the longest write fell from 822-1,393 ms to 131-264.
On sixty hosts, restarts still stalled a batch program's writes for 0.58 s, and [that](../docs/scale.md) was not traced.

## What the simulator found

These came from about 120,000 seeds. After the fixes, 30,000 new ones passed.

| Seed | Cause | Outcome |
|---|---|---|
| 9253193 | A host that had just started was granted memory by two donors, microseconds before it heard of the third, which was small | It waits up to 200 ms to hear every donor's size, and starts again if it learns of another (`14ccfe3`) |
| 108576 | With two domains, a donor returned empty, and one host filled it while the other was away | No domain may hold more than the others could partner (`a87bfe2`, `38b6e22`) |
| 52005861, 52011620 | After two losses, an extent had five holders. A sync names three sources, so none proved a page lost, and the access waited for ever | A rescue that a copy has drawn on need not be asked again |
| 41009036 | Both clones were damaged between their grant and the fork | A true loss, which the checker had not looked for. It now does |
| 52025457 | All three donors were damaged while a host was away, and another host took the room | Outside the promise. The checker now admits it |
