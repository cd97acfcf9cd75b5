# Where a service's miss waits

**Problem.** On a full host the services' query p99 is five times native, and twenty times on a busy machine. Means of a miss's steps do not say why, since the tail is made of waits that the mean hardly has.

**Method.** A scratch build stamps each step in the program, the host and the donor, and joins the stamps with the kernel's record of context switches. So each microsecond of an access belongs to one step, on a thread that ran or did not.
A query's time runs from its planned arrival, so a late start counts as whatever its thread was doing meanwhile. The link is **simulated**.

These first figures are from 12 vCPUs of a Zen 5 guest with Linux 7.3, whose other 20 were overloaded: 10 services and 3 scans on seven, and three donors on five.
Each column is about 2 s of one run of `bench full-host`, in mean µs. A typical miss lies between the 40th and 60th percentiles.

| | Least | Typical miss | Slowest 1% of misses | Slowest 1% of queries | Busy: typical miss | Slowest 1% of misses | Slowest 1% of queries |
|---|--:|--:|--:|--:|--:|--:|--:|
| **Computing:** the query itself | | | | 84 | | | 142 |
| The fault, noticing it, and resuming | 5.7 | 10 | 26 | 77 | 10 | 14 | 75 |
| Books, the donor's look-up, opening, mapping and unprotecting | 6.2 | 10 | 7 | 62 | 11 | | 32 |
| **Sending:** two system calls | 11 | 12 | 30 | 93 | 15 | | 70 |
| The link | 7.5 | 7.5 | 7.5 | 25 | 7.5 | | 32 |
| **Waiting** behind scans on the link | 0 | 5.5 | 11 | 34 | 3.8 | | |
| Until a running worker or donor reads its socket | 2.6 | 6.1 | 7 | 45 | 7.3 | | 25 |
| For a host's worker that has no core | 0 | 0.2 | 19 | 93 | 0.3 | 369 | 466 |
| For a donor's thread that has no core | 0 | 0.1 | 33 | 58 | 2.3 | 2,168 | 2,011 |
| For a frame, or a page that is leaving | 0 | | 51 | 548 | | 1,672 | 2,531 |
| **The service's own thread has no core** | 0 | 3.3 | 821 | 1,127 | 4.1 | 1,353 | 6,029 |
| All | 33 | 56 | 1,020 | 2,250 | 62 | 5,634 | 11,494 |

Empty cells are under a five-hundredth of their column. The native query p99 was 156 µs, and 274 when busy.

**The least** is what each step took with no scans, without our books, and with two receiving calls of 1.3 µs in place of the wait for a socket. A bare miss with no fault and no pager took 25 µs on the same cores.
A query has about 80 µs of its own and 1.8 misses, and one in a hundred has six or more. So even if no thread ever lacked a core, the p99 would be about 1.8 times native.
