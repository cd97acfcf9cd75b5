# A fleet model at the real load

**Problem.** The model gave a host 2,000 faults a second, where a full one makes 27,000, and its daemons took no time. Services' reads thus took 2% of a donor's link, and not 27%.
All figures here are **simulated** unless they say real, and are single runs. [The manual](../docs/scale.md#in-the-model) has the results, and the check against real runs.

## The costs

| Work | Cost | From |
|---|---|---|
| A donor's read | 8.7 µs, and 0.83 a page | 9.5 µs for [one page](donor-threads.md), and 0.37 cores for each GiB/s of [long messages](streams.md) |
| A write, or taking in a pull | 8.7 µs, and 1.35 a page | 0.41-0.56 cores for each GiB/s of writes |
| A miss, on one of a host's eight workers | 16 µs | [The timeline](miss-timeline.md) |
| A scanned page, on one of three | 5.5 µs each way | 1.5 GiB/s beside services, of which a third is rewritten |
| The rest of a miss | Log-normal, with a median of 9.5 µs | Fitted to one real run without scans: p50 47 µs, p67 56, p99 164 |

The access p99 at 97% hits is the misses' 67th percentile. Later real runs without scans were quicker than the fitted one, and we did not fit again.
Each modelled thread has a core. That is probably why the model flatters real donors that share few, and their slowest misses most.

## Making 1.5 TiB affordable

A simulated second is 8 million misses, and took about a minute. With `--hasten`, paging moves the same bytes in messages of 15 pages, except for 60 ms of each second, of which the last 50 are timed. Repair is never hastened.

| Exact, then hastened | Access p99, µs | A host's scans, MiB/s | Repair |
|---|--:|--:|--:|
| 75 hosts on ten donors of 16 GiB | 56, 56 | 130, 132 | 7.1, 7.0 s |
| The whole fleet, until 5 s after the death | 61, 61 | 190, 189 | 5.5, 5.6 Gbit/s a donor in the last second |

A hastened run can miss a short flood, or take one for a whole second's. In the first row, the worst second's access p99 was 76 µs exact and 62 hastened.

## What it found

These are for 60 hosts on nine donors of 16 GiB.

| Fault | Change | Gain by itself |
|---|---|---|
| A donor let held bulk requests go at 85% of its link, whatever services read besides | Their rate comes off that | With `link` set, a read's p99 fell from 221 to 68 µs and the access p99 from 80 to 61. Scans kept their rate |
| With `link` unset, the first probe had no rate to go back to. It rose until a queue had stood for 100 ms, and then fell too far. A donor without scans first probes in a repair | It goes back to where it began | The access p99 in a repair's first second fell from 557 to 63 µs. Scans rose from 9.9 to 12.7 Gbit/s a donor, but then met the first fault |
| Each tick of a donor's syncer walked all its pulls twice | It keeps the first deadline | The walks were 56% of the model's time in a repair. Not timed on real donors |

Two other cures for the second fault were switches in a scratch build. Holding repair to 35% of the link beside services left 549 µs, probably since donors with few misses still probed. Taking services' reads off repair's share gained 2 µs.

## What a real overload found

Running `overload.py` again showed a fault that the model cannot, since it has no batch misses. Those lengthened the hold on bulk requests, but were never held themselves. So writes and trials waited without bound.
Our first cure above then made the same case worse. It now applies only from 8 Gbit/s, a threshold that we did not tune.

| Real runs on ten cores | Most memory with one copy, MiB | Donors called deaf | Thousand accesses a second |
|---|--:|--:|--:|
| 0.5.0 | 0 | 0 | 15 |
| Before these changes | 284, 524 | 7, 38 | 9-11 |
| With the slower hold | 604, 764 | 15, 53 | 10 |
| And batch misses hold nothing; four runs | 36-176 | 3-14 | 9-14 |
| **Only the latter, as on any slow link now** | 0, 0, 0 | 0 | 20 |
| Both, with the slower hold only for a backlog's first 5 ms | 0, 0 | 0 | 16, 18 |

The last row is the commit "Slow only a donor's bursts for services, and not a backlog". We replaced it, since in the model it lowered the whole fleet's scans from 190 to 154 MiB/s, and tripled a read's p99 in a small fleet's repair.

## The repair's roofline

If all 39 donors took part to the end, 1.5 TiB would need 42 s beside scans, at 35% of each link. It took 120.5 s. The mean rate was about 6 Gbit/s a donor for 20 s, 3 after a minute, and 0.3 in the last 20 s, which is one donor's share.
Each survivor is the only source for what it shared with the dead donor, and groups of 16 GiB make those parts uneven. Giving the last sources more of their links, or choosing pairs by what they already share, might help. Neither was tried.

Under load, 3,000 hosts and 400 donors gave no first figure in seven minutes and 10 GB. Most of that time went to each host looking at all its donors whenever one answers.

## Against real daemons

`tests/scale/check_model.py compare` puts one load on real daemons and on the model. These are single runs with three donors, on 20 cores of an AMD guest, over the simulated link. Each cell has the real figure first.

| | Four hosts, 2 Gbit/s | Four hosts, 5 Gbit/s | Two hosts, 25 Gbit/s |
|---|--:|--:|--:|
| Access p99 alone, µs | 52, 69 | 49, 56 | 34, 50 |
| Beside scans | 291, 182 | 120, 101 | 51, 59 |
| As a donor dies | 209, 186 | 162, 97 | 58, 61 |
| A host's scans, MiB/s | 104, 114 | 154, 312 | 712, 1,603 |
| Repair, s | 9.7, 10.2 | 9.9, 5.5 | 4.9, 3.8 |

So the model's p99 is good to about 45% either way. Its rates are within 10% on the slowest links. On faster ones, where the three real donors shared five cores, they are up to twice too good.
The slowest hundredth of real misses beside scans took two to seven times as long as the model's.

## Older figures that were not measured again

- On an 8-core guest, a service beside four scans at 1 Gbit/s had a query p99 of 0.9-4.1 ms with `link` unset. [The entry on rates](link-rate.md) has those runs. `shaped_links.py --only told` did not finish in the minute that it was given. Its first case, with `link` set, had 0.18 ms.
- When a link slowed down, that second's query p99 reached 0.3 s. A faster link was noticed within 16 s.
- The old model repaired 1.5 TiB of scattered copies in 49 s at 25 Gbit/s, and in 116 s at 10. Real donors pulled 8.7-13.6 Gbit/s on 24 cores, and 1.6 on eight.
