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
