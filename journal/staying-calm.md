# A late donor gets less traffic

**Problem.** 100 idle hosts and 40 donors had one core for 5 s, and then four again. Under 0.6.1 their datagrams rose from 5,752 a second to 120,000-157,000 and stayed there, and hosts called healthy donors down 4,901 times.
[An earlier change](light-hosts.md#a-fleet-that-starves-does-not-recover) had been taken for the cure. It stretched one gap, and bounded no total.

## Seeing it in the model

`fleet_model` got nodes with a quota of processor time, as in a cgroup. Each message costs 25 µs at either end, and waits in one socket. Handshakes and rescues are not modelled.
A first form slowed each node evenly instead. Below 3% of a core that makes a donor truly slow, by the trials' own measure, so it showed verdicts that no scheduler would cause.

These are messages a second for 30 hosts and 20 donors, with 4% of a core each and four idle processes on each host. The second figure is from 18-24 s after the upset.

| | Old: at rest, afterwards | New |
|---|--:|--:|
| All keep a fiftieth of that for 5 s | 1,037; 31,094 | 746; 779 |
| Donors keep a hundredth for 20 s | 1,037; 31,063 | 746; 710 |
| All donors restart | 1,037; 30,028 | 746; 872 |

## What fed it

We suspected `Pulse`'s repeats. Bounding them was far from enough. Each row adds to those above it, in the first of those runs. The first three rows are with even slowing, at 3% of a core.

| Change | Afterwards |
|---|---|
| Limits on heartbeats and on the start of trials | 23,000, of which 20,000 were trials' repeats and witnesses |
| Trials' messages are paid for by prompt laps | 20,000 for 24 s, and then falling |
| A witness sends only enough to stay ahead | At rest after 12 s |
| With quotas, at 2% of a core: patience follows the usual delay, and no trials are made for nothing while that is long | 11,000, and a fifth of all donors were called slow |
| A lap with a single long gap counts neither way | No change. Undone: laps failed by waiting half a second, not by being parted |
| Two heartbeats a second to a donor that is far behind, and no quick repeats of laps while heartbeats wait too | At rest after 30 s |

Every answer had reset the backoff, and each slow one had asked for another heartbeat. So a donor that was a second behind kept as many under way as it had ever had.

## The limits

| Messages | Each donor, a second | All | Burst in all |
|---|--:|--:|--:|
| Heartbeats that tell whether a watched donor lives | 5 | 50 | 512, of which the last 256 only decide silence |
| Other heartbeats that lateness causes | 2 | 10 | 64 |
| Heartbeats for what they carry | One under way | 2,000 | 1,024 |
| Trials before their time | 2 | 10 | 16, or 128 if work waits |
| Trials' messages, beyond prompt first laps | | 44 | 512, and what 8,192 prompt laps of a witness pay for |
| Overdue reads, beyond what answers earn | 20 | 200 | 64 |
| A donor's repeated calls to other donors | | 20 | 128 |

Other replies do not replace routine heartbeats. Those carry the host's counts, without which donors begin a rescue, and the clock by which a free expires. Nor do they count as proof before a free.

With fewer heartbeats under way, a host more often [learns a long round trip](bugs/round-trip-is-never-learnt.md), and then took 1.2 s to go around such a donor's death.
So eight round trips now count for at most 0.4 s, and an old answer does not restart the wait while work still waits.

Scarce heartbeats also kept a round trip long after its queue had gone. After a modelled cold start, the faults' p99 in a repair was then 516-762 µs in three seeds of eight, against 365-418 in sixteen of the old code.
The estimate now falls at once after a far quicker answer, which gave 373-397. Larger bursts of heartbeats did as well, and were not taken.

## Second reads

Ten modelled hosts took a third of what six donors could serve, and those had a tenth of their time for half a second.

| Rule | Outcome |
|---|---|
| Needed answers earn repeats, and needless ones forfeit them, up to a debt of 256 | Requests stayed at about four times the usual. A queue gives its needless answers together, so most of the debt was forgiven |
| The debt may reach 16,384 | At rest within 6 s. But in a cold start on links of unknown rate, which both delay and drop, the faults' p99 rose from 3-5 ms to 170-260 in seven seeds of eight |
| Overdue reads have a share of their own | At rest as before, and that p99 was 2-9 ms |

At first a read's gaps grew without end. The simulator found one that still waited half a minute after a long cut had been mended. It is now overdue after 40 ms at most.
Behind a policer of marked packets only a read's second repeat passed, and an access waited 1.15 s. Beginning the repeats that no limit stops after 125 ms, in place of 500, kept up the modelled overload. So a repeat that has had to wait now has no mark.

## What is left

- With 1% of a core for each node, and copies on all donors, the modelled fleet was not at rest 90 s after an overload, at about eight times its usual traffic. That was before the limit on what witnesses pay for.
  Judging a slow donor takes some 800 messages from every host. One estimate of delay for each donor, from real work, would make most trials needless.
- A host with copies on every donor sends about as much at rest as before.
- Behind a policer, on a busy machine, the longest reads still wait about 540 ms, for the repeat that no limit stops. Five times as many unearned repeats for each donor did not shorten that, and failed the model's test.
  Knowing that a donor has answered a later read would tell loss from lateness.
