# No hot donor

**Problem.** With [groups](groups.md), the busiest donor has twice the mean load. A lot decided which copy of an extent was read. And a donor with four cores served 130,000-158,000 reads a second, where the mean is 200,000.

## Which copy to read

| Signal | Outcome |
|---|---|
| The median time of each donor's reads | Not built. At twice the load it is a few microseconds longer, and the estimate wanders by a tenth |
| The credit in each reply | Not built. Scans set it, and they give way to reads |
| **The donor says how busy it is, in each heartbeat** | Kept. It costs a fault two loads |

The load is that of the link or of the readers, whichever is fuller. It counts repair too, so a donor that is the last source for a repair sheds its reads.
A host moves a part of the extents from the busier copy to the other: six times the difference of the loads over their sum. Hosts all act on news that is up to 2 s old. Choosing the less busy donor outright would make the whole fleet swing, so the donor averages over 8 s, and the part is proportional.
By arithmetic that leaves a donor a quarter of its excess, and two donors with one host would begin to swing at a slope of eight. Other slopes were not run. Read-ahead is not steered, since it already takes turns by credit.

These are the busiest donor's reads over the mean, **simulated**, with misses by Zipf's law.

| Fleet | At first | After 4 s | 8 s | 12-15 s | 23 s |
|---|--:|--:|--:|--:|--:|
| 300 hosts and 40 donors, one seed | 1.99 | | | 1.41 | |
| Ten and ten, four seeds | 1.17-1.51 | 1.11-1.20 | 1.06-1.13 | 1.06-1.16 | 1.05-1.13 |

A donor can shed load only to its partners. One that shares its busy groups with other busy donors stays above the mean, and no group is moved for that.

## The donor's reads

`bench donor --only reads --callers 6`, with a local patch that gave the donor four of ten cores, over the **simulated** link, on an AMD guest whose other cores were overloaded.

A read took 13 µs of a core: 36% in the send, which on loopback includes the caller's receiving, 22% in the receive, 5% in reading the clock, and nothing else over 3.2%.
So no one part was worth much. But services' readers had only three of the four cores. They may now take the rest, once they are busy for 85% of the time.

| Thousand reads a second, two runs each, in turn | The most | Of 300 asked |
|---|--:|--:|
| Three readers | 248, 235 | 248, 221 |
| Four | 352, 340 | 287, 299 |

The older figure of 130,000-158,000 was from another machine, and was not reproduced. At 200,000 a second, chance bursts now bring in the fourth reader, which spins unless bulk threads wait for a core.
Taking several datagrams in one call was not tried: it could save part of the 22%, and only while reads queue.
