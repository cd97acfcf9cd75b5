# Handing 256 MiB to a new reservation

**Problem.** A new reservation should get 256 MiB from clean pages in 100 ms, and from dirty ones at the link's pace.
From a neighbour that reads at random it took 136 ms and 2.25 s, where the link needs 172 ms.

Victims come in replacement order, which is scattered, and removing pages costs by the run, not by the page: about
1.7 µs for a drop, and 26 µs for a move, which flushes the TLB. 65,536 moves are 1.7 s.

| Option | Clean | Dirty |
|---|--:|--:|
| Replacement order | 136 ms | 2.25 s |
| While a partition holds over twice its quota, each victim takes its neighbours with it | 94 ms | 0.91 s |

(One run each on a quiet machine, including 14 ms to start `farfence run`.) We kept the second. Below twice the quota
it would throw out hot pages to save time that nobody is waiting for.

The dirty case is still bound by flushes, because that neighbour has only 60% of its pages resident and its runs are
two or three pages long. Protecting a whole range, copying and dropping would need one flush, but would lose I/O into
pinned pages, which only `UFFDIO_MOVE` detects.

## Second round

That explanation was half right. Neighbours were taken only down to twice the quota, so the last 16,000 pages still left one by
one, which was 0.4 s. And a flush is dear only while another CPU runs the process: its threads were kept busy by
their own misses, which we went on serving.

| On ten cores of a busy machine, one or two runs each; ms | Clean | Dirty |
|---|--:|--:|
| As above | 116 | 578 |
| Neighbours go for as long as a reservation waits | 141 | 379 |
| Replacement order, but a batch-class process gets one miss a millisecond meanwhile | 164 | 429 |
| Both | 122-124 | 266-272 |
| Both, and a victim takes its whole block of 128 pages, so that messages are full | 93-109 | 253-274 |
| **The same at the end**, three runs | 76-88 | 209-216 |

The last 8 MiB still leave in replacement order, so a small reservation costs its neighbours no hot pages. A process of the
latency class is never held, so its dirty pages leave more slowly. When keeper threads came, they spun in the neighbour and took the
dirty case back to 360-430 ms on a quiet machine; they now rest while it gives way.

**A refusal that was not due.** With 48 processes starting on ten cores, a reservation was refused in about half the runs. We blamed
the held misses, but it happened without them. The donors' bulk threads were starved by threads of higher precedence, services
overdrew while their write-backs waited, and what the scans gave up went to those overdrafts. So no frame reached the reservation for 2 s,
though frames were leaving all the time. It is now refused only when none leaves, and bulk threads have some precedence. Five runs of five passed.
