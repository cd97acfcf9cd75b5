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

The floor for the hits is one pair in 780, or 0.128%, and eight for 120 GiB. The floor for repair is scattering's: groups reach it for the first 20 s, and later a few sources finish alone.

## On 40 real donors

`two_deaths.py deaths`, with 48 programs of 64 MiB on four hosts: every process was on one pair, or 0.13%, against 2.3% scattered. The fullest donor had 1.25 times the mean, against 1.04.
Two donors were destroyed, and just the programs that `at-risk` had named ended: one, against four.

`two_deaths.py costs`, twice each in turn on ten cores: a lone scan read 2,280-2,770 MiB/s, against 1,620-2,780 scattered. The first `fork` of 512 MiB on donors of 640 took 0.6 s, against 0.02, and left the process on five pairs. Later ones were as quick.
Nine donors with a ceiling of 88 MiB granted all of it in 39 of 40 runs, and in 18 of 20 scattered. The others got 84.

## Details that mattered

- **Room without a partner.** One process would fill pair after pair, and leave the ninth donor empty. So a domain with over half the room gets a copy of every new extent. A property test shows that this fills all that any placement could.
- **Groups went back and forth.** Filling a new donor of 2 GiB copied 16.5 GiB. Part was the evening out of the start, which the model now lets finish first. And hosts moved groups by loads up to 6 s old, which no donor checked. With both changed it copies 2.0.
- **Reads took the first slot,** which is the same donor throughout a group. A hash of the extent and the donor now decides.

## What is left

Processes that start together are placed by stale loads, and so unevenly. When 1,200 start within 2 s, about 4% of what they store moves again. With that, the join above copies 5.2 GiB. Its test bounds the two parts separately.

Splitting busy processes gains less than hoped. Moves ignore how busy the receiving donor is. A process that shrinks keeps its groups until they empty.
