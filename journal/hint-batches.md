# A batch of hints

**Problem.** A thread that asked for many pages at once waited 14-18 µs for each. The aim was 4.

Figures are from `bench random --hints --writes 0 --batch N`, on 12 vCPUs of a Zen 5 guest with Linux 7.3, whose others were overloaded. The link is **simulated**.
Rivals took turns within one run. A cell is the median query in µs, which includes touching the pages. 94% of them are absent.

## The design

- A worker takes up to 24 hints at once, where it took 15. Each donor gets as few messages as can hold its pages, and those are equally long.
- A page is asked of whichever copy has the shorter message, but a further donor is worth asking only once a message has four pages.
- Batches of 12 and 24 pages keep a second and a third poller on duty, however light the load is. They map the replies side by side.
- The other copy is asked that much later for each page that is ahead in the batch.

| 400 batches a second | 4 pages | 16 | 64 | Pollers' cores at 16 |
|---|--:|--:|--:|--:|
| Before | 63 | 186 | 418 | 1.1 |
| Only taking 64 at once | 67 | 184 | 434 | 1.6 |
| Only spreading over copies | 67 | 170 | 425 | 1.5 |
| All but the further pollers | 63 | 187 | 436 | 1.4 |
| **All** | 66 | 164 | 431 | 1.8 |
| Without a pause: before; all | | 112; 109 | 283; 294 | 2.9; 2.9 |

So the gain is an eighth at 16 pages, and nothing elsewhere. Free workers already took replies from a busy one's socket, and the load of large batches already kept two or three on duty.
With one poller only, and 1,000 batches of 64 a second, it was 775-904 µs against 1,332.

Those rows took 64 at once. A quiet guest of 32 Zen 3 vCPUs, with Linux 6.18, gave the same picture before and after: 66 and 68, 164 and 156, and 406 and 419.
But without a pause 64 pages took 310 µs against 273, since one worker then sent every request. So a worker now takes 24. That number was not timed itself, but 20 had been as quick as 15.

## Why 4 µs is out of reach

A page takes 4.6 µs in a batch of 64 without pauses, and 7 with them. In a batch of 16 it takes 7 and 11.

| Step, for 15 pages on three donors and three pollers | µs |
|---|--:|
| Until the first request leaves | 10 |
| Until the last has left, at 6-8 µs each | 20 |
| Its donor, and both ways on the link | 25 |
| Opening and mapping five pages | 23 |
| The thread resumes, and touches them | 15 |

The first three rows hardly depend on the count, so four pages cannot take much under 60 µs. `UFFDIO_COPY` took 3.3 µs a page when warm, and 5-7 after a pause with three workers at once.
Scattered pages need one call each. So even with no time for mapping, 16 pages would take 4.4 µs each.
