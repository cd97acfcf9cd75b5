# Warming, and jobs that start together

## The problem

Twelve jobs of 200 MiB took 6 to 7 times their best order when they started together in 768 MiB (`bench together`). And a service needed 18 s of full load to use a raised reservation.

A trace of each job's frames, twenty times a second, showed three losses. Turns were not among them, since the three random readers fit side by side.

| Loss | Mended by |
|---|---|
| The random readers had room for all their pages, but missed them one by one, at about 100 µs each beside nine scans | Warming |
| The scans split the rest evenly, so none fitted and all fetched on every pass | The oldest scans that fit get all their pages |
| All twelve filled the cache at once, so every page was written back before any job could end | A job that starts is expected to fill what it has committed, and the oldest that fit get that |

## Results

Seconds, over the simulated link. The first two columns alternated on a quiet guest with 32 AMD cores, where one more run of the first was cut off. The last two alternated once, on ten cores of a busy machine.

| | Before | Warming, scans in order and quicker turns | The same | And starts in order |
|---|--:|--:|--:|--:|
| All at once | 8.5, 7.2 | 4.06, 4.16, 4.14 | 5.9 | 3.0 |
| Times the best order | 6.9, 6.3 | 3.6, 3.6, 3.6 | 3.9 | 2.2 |
| Four at a time | 3.4, 3.0 | 1.26, 1.55, 1.42 | 1.92 | 1.89 |

Warming and the order of scans were not timed apart. Six DuckDB joins of 128 MiB, with two passes on ten of the quiet cores, took 1.79 and 1.79 times their best order before, and 1.64 and 1.57 after.
That was 10.3 and 8.0 s against 10.0 and 8.3, so they gained nothing that we can show. Jobs of minutes, whose target is 1.5, ran only in the simulator: 0.98 to 1.06 for ten seconds of work each, and 1.1 to 1.3 for two.

## Warming

A page that streams in costs a small part of a miss. So a run is warmed once it has missed 1/128 of the pages in question, for a fifth of a thread's time. It first gets the pages that were lately evicted, then others that it has missed, and last those that it only filled or scanned.
The guess takes no frames but a scan's, unless a reservation, a goal or a turn has given them. The pages go as read-ahead does, with at most 4 MiB on the way.

To fetch more pages with each miss would have needed nothing of the upkeep. But a service that waits for `is-warm` before it takes traffic would never have missed.

## Turns

They began 2 to 5 s after the thrashing, because the slowdown was smoothed over ten epochs and then had to last four. A job that is measured to wait twice as long as it runs now joins after two.
That is half a second in a cache of 1 GiB, and two at 64 GiB.

Warming made a line of its own by accident: three of six joins got all their pages. The other three then gnawed at those, and no turns began for 6 s, since the winners did not thrash yet. So a job that was just warmed now joins those that do, at the front.

## What failed

- We first reasoned that ordering the starts would gain little, since a job's size is unknown and the losers keep writing back. But its committed memory is known, and the cache then never fills with the losers' changed pages.
  Frames may stand empty for that for up to 2 s.
- With only a quarter cached, a simulated scan that loops fell into fetching runs of five pages, with four misses each. It then passed for a random reader, and took the other scan's frames. 32 close misses in a row are now a stream. We did not find how that plan was learnt.
- A restart in mid-warming forgot it, and `is-warm` said yes. A new daemon now warms every reservation.

## The ordered start was taken out

"Let jobs that start together fill their memory one after another" is reverted, so the figure that stands is 3.6 times the best order. Under load, a lone job that kept mapping more than the cache, and wrote 2.5 MiB, had pages written back in an empty cache of 64 MiB: in 17 of 60 runs, and in none of 60 without that change.
A test of a forgotten host showed it. The likely cause is that the job's floor fell away as its commitment outgrew the cache, before its own demand had grown.
