# Donors that half work

The verdicts have since [been reworked](late-donors.md).

**Problem.** Health rested on heartbeats, which are small and go to the urgent port. A donor could answer them all and take
no page: behind a firewall, on a path that drops large packets, on a slow link, or with its tmpfs filled. Writes then waited
for minutes while status said OK.

## What to judge

| Option | Why not, or why |
|---|---|
| Time each real write, and compare donors | A stuck donor fills every window, so its peers have no work to be compared by. A donor that gets no writes could never prove itself. It also needs hooks in every kind of request |
| **Let any timeout start a trial, beside a witness** | One mechanism finds, explains and takes back. A sound donor's trial is one message |

Only the second was built. It takes the median time of a message, since a mean would blame a donor for one pause of the host's.

A donor that answers nothing on its bulk port needed no state of its own: it counts as silent, and grants, forks, repair and
the rule for a host that is cut off all apply unchanged. A slow donor must stay a source for repair, so it stays up, and only
loses its writes. Its other copies leave as rebalancing moves, which yield to repair.

Three things were wrong at first.

| Seen | Cause | Fix |
|---|---|---|
| In the fleet model, a donor's death took the faults' p99 to 120 ms | Trials are not paced. Every host called a witness for the dead donor, and their queues started more trials | Only a donor that is alive gets a witness, and a sound donor's trial ends after three answers |
| On a starved machine all donors were called mute, and allocations were refused | A mute verdict needed no witness | Without one that does better, it takes six seconds. Any real work or late answer counts for the donor |
| A slow donor was taken back every second or two | One pause of its witness cleared it | It must be quick itself, or its witness slow for eight answers |

With a load average over 100, a sound donor is still called slow now and then, for about a second.

## Large packets

Proving a black hole takes several lost probes, and programs would wait meanwhile. So the order is reversed: any missed reply
narrows the path, and one probe that comes back widens it. A wrong guess costs a round trip of small packets, at most ten times a second.

## Measured

`tests/faults/donors/test_ailing.py`, one run each, on a machine with a load average of 100 to 190 on 24 CPUs. One donor of four is affected.

| Fault | Longest read, ms | Longest write | Longest allocation |
|---|--:|--:|--:|
| Packets over 1,500 bytes vanish, and then another donor dies | 81 | 90 | 81 |
| The same on every path | 87 | 99 | 90 |
| Its bulk port is firewalled | 196 | 186 | 647 |
| It receives 20 Mbit/s | 142 | 142 | 144 |
| It sends 20 Mbit/s | 147 | 338 | 138 |
| Its tmpfs is filled | 75 | 95 | 4 |
| Every segmented send gives `EIO`, and a donor dies | 48 | 90 | 62 |

The `EIO` comes from a preloaded library, since the test machine's kernel has no ESP. The simulator has no transport, so it
covers the judging of donors and not the small packets.
