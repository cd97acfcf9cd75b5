# Each process lives on few pairs of donors

## The problem

Each extent went to two random donors, so a large process had extents on every pair, and any two deaths ended it. [The earlier study](scatter.md) counted lost bytes, and not ended processes.

## Options

| Option | Outcome |
|---|---|
| Scatter | Kept for fleets of up to eight, and behind `scatter-up-to`. One pair is 3.6% of those at best, and one process may need all their links |
| Rank donors by a hash of the process | Not built. It needs no state, but is blind to load |
| Name each group's two donors | Not built. A donor that returns after 4 s would have been replaced, and all its copies would move |
| A group's donors are those with most of its copies | Chosen. The smaller part always moves, and a new daemon finds the groups from the copies |

## In the model

300 hosts of 48 processes with log-normal sizes up to 120 GiB, and 40 donors that hold 1.5 TiB each. One run of each.

| | Scattered | Together |
|---|--:|--:|
| Processes that two deaths hit: the mean, and the worst pair | 25%, 26% | 0.13%, 0.3% |
| Of the largest | 99.8% | 1.01% |
| The same after 113 deaths and 37 drains, with 60 hosts and sizes at 1/32 | | 0.13%, and 1.03% of the largest |
| The fullest donor over the mean: as placed, and once balanced | 1.03 | 1.11, 1.04 |
| The busiest donor over the mean, with misses by Zipf's law | 1.34 | 2.3 unsplit, and 3.0 after one repair. 2.0 with busy processes split |
| Repair of 1.7 TiB, with no scans | | 90 s |
| Repair at 1/32 beside scans, of which 3.2 s are grace | 4.7 s | 6.2 s |
| That, scaled up by arithmetic | 51 s | 99 s |
| A read's p99 in its worst second | 70 µs | 68 µs |

The repairs were timed before groups were placed by fresh loads. The floor for the hits is one pair in 780, or 0.128%, and eight for 120 GiB. The floor for repair is scattering's: groups reach it for the first 20 s, and later a few sources finish alone.

## On 40 real donors

`two_deaths.py deaths`, with 48 programs of 64 MiB on four hosts: every process was on one pair, or 0.13%, against 2.3% scattered. The fullest donor had 1.25 times the mean, against 1.04.
Two donors were destroyed, and just the programs that `at-risk` had named ended: one, against four. A second run of groups, with fresh loads, gave the same figures.

`two_deaths.py costs`, twice each in turn on ten cores: a lone scan read 2,280-2,770 MiB/s, against 1,620-2,780 scattered. The first `fork` of 512 MiB on donors of 640 took 0.6 s, against 0.02, and left the process on five pairs. Later ones were as quick.

## The last room

A program that allocates until it is refused should get 88 MiB from each of these fleets, and sometimes got 84.

| Fills that fell short, of 40 | Before | After |
|---|--:|--:|
| Nine donors in three racks, together | 0 | 0 |
| The same, scattered | 4 | 0 |
| Three donors, with groups forced on | 2 | 0 |

Reading the code gave three causes, which were mended together and not measured apart. Scattering could leave the last room in one domain. A heartbeat could overtake a grant, and its answer then understated the load.
And a move holds room on two donors, so a refusal now waits up to 250 ms for the host's own moves. Another host's moves can still cost an allocation its last few extents.

## Clones

If one donor of a pair dies, the other is the only source for what they shared. Clones can lie only beside their originals, and left at 32 MiB a second, so about 500 GiB of them would have broken the ten minutes.
Faster moves would only shorten that risk, and a refusal would break programs that run today. So a parent whose pair has ten groups' worth first moves one of its copies, as it does when a donor lacks room.
By arithmetic, 176 GiB then take 3.4 minutes at 25 Gbit/s, and every tenth `fork` of 16 GiB waits about 20 s while the children live.

## Frequent forks

[A check](check-0.6-copies-and-room.md) got `ENOMEM` from `fork` and `mremap` in a fleet that was under half full. The simulator's seeds from 9000000001 and 9500000001 now have up to ten relatives on fifteen small donors, and allow no refusal.

A fork moved just enough copies for its clones to fit. Nothing held that room, and its relatives fill those very donors first. After eight such losses it gave up.

| A fork that has lost its room | Seeds with a refusal |
|---|--:|
| Makes the same room again | 28 of 60 |
| Leaves the donors that refused, for the group's other ones. Not kept: those were nearly full too | 2 of 120 |
| Leaves every donor that would be past halfway from the mean to the ceiling, for new ones. Chosen | 0 of 90 |

With the last, 6,050 forks were refused by a donor once, 2,636 twice, 213 three times, 16 four times, and none more often. The first attempt still moves as little as it can, so a lone fork costs what it did.
A fork that has to try again moves more, and spreads its group over more donors. That was not measured. Holding the room in the host's own books was not built, since it would not stop other hosts.

`mremap` had other causes, which the last two rows have mended too. A shared extent whose donor had no room was refused if it was already moving, after two refused moves, or by stale loads.
It now waits for the move, tries every donor, and hears them afresh.

Seed 6500000105 then showed a fork that never ended. It closed an unwritten extent, and took that change for a donor's failure, so it made no room and counted no refusal. A waiting write opened the extent again each time.

## Details that mattered

- **Room without a partner.** One process would fill pair after pair, and leave the ninth donor empty. So a domain with over half the room gets a copy of every new extent. A property test shows that this fills all that any placement could.
- **Groups went back and forth.** Filling a new donor of 2 GiB copied 16.5 GiB. Hosts moved groups by loads up to 6 s old, which no donor checked. With that check it copied 5.2.
  They also placed new groups by such loads, so 4% of the data of 1,200 processes that started within 2 s moved again. With fresh loads it copied 2.0-2.8. The best of four donors in place of two gained little more, and would crowd a new donor.
  Then one copy that slipped under the donor's ceiling brought its whole group along, and the newcomer reached 1.19 times the mean. With the ceiling on the first eight, six seeds copy 2.2-2.4.
- **Large groups left a donor at 1.2 times the mean,** in a model whose donors hold only three of them. A donor that stays 12% above the mean now has groups broken up, and six seeds stayed within 1.13.
  In two of them that took the largest processes' hits to 1.2% and 1.8%. Breaking up at once copied 1.3-1.5 times too much in a join, since stale loads understate the mean of a fleet that fills. So it waits 6 s.
- **Reads took the first slot,** which is the same donor throughout a group. A hash of the extent and the donor now decides.

## What is left

Processes that start in the same tenth of a second, or grow only later, are still placed unevenly, and the balancer evens them out.

Splitting busy processes gains less than hoped. Moves ignore how busy the receiving donor is. A process that shrinks keeps its groups until they empty.
