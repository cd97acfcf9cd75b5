# Where a service's miss waits

**Problem.** On a full host the services' query p99 is five times native, and twenty times on a busy machine. Means of a miss's steps do not say why, since the tail is made of waits that the mean hardly has.

**Method.** A scratch build stamps each step in the program, the host and the donor, and joins the stamps with the kernel's record of context switches. So each microsecond of an access belongs to one step, on a thread that ran or did not.
A query's time runs from its planned arrival, so a late start counts as whatever its thread was doing meanwhile. The link is **simulated**.

## On twelve cores, before

These figures are from 12 vCPUs of a Zen 5 guest with Linux 7.3, whose other 20 were overloaded: 10 services and 3 scans on seven, and three donors on five.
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

## On a whole guest, before and after

This guest had 32 Zen 3 vCPUs and Linux 6.18, and ran `bench full-host --size 64M --job-size 128M`: 36 services and 12 scans. The hypervisor stole up to 0.4 cores, and 0.8-1.1 in the busy runs.
*Before* is d8f815d2, and *after* is cc5a6f59, which still moved waiting threads to idle cores as only `--wait move` now does. They alternated, with 2-3 s of stamps in each run. That is only two runs of each, and one when busy.

| | Before | After | Before, `--busy` | After, `--busy` |
|---|--:|--:|--:|--:|
| Native query p99 | 143 | 155 | 214 | 222 |
| Query p99 | 1,255, 951 | 944, 920 | 5,946 | 3,109 |
| Access p99 | 87, 86 | 89, 91 | 90 | 101 |
| Miss p50 | 66, 66 | 70, 71 | 67 | 74 |
| Miss p99 | 440, 393 | 356, 367 | 2,542 | 545 |
| Scans, GiB/s | 1.11, 1.20 | 1.23, 1.20 | 0.85 | 0.97 |
| Cores of the host's workers | 6.5, 6.7 | 6.8, 6.9 | 7.6 | 7.5 |

The second quiet run of each:

| | Before: typical miss | Slowest 1% of misses | Slowest 1% of queries | After: typical miss | Slowest 1% of misses | Slowest 1% of queries |
|---|--:|--:|--:|--:|--:|--:|
| **Computing:** the query itself | | | 96 | | | 113 |
| The fault, noticing it, and resuming | 9.3 | 35 | 93 | 10 | 64 | 115 |
| Books, look-up, opening, mapping and unprotecting | 15 | 42 | 113 | 18 | 28 | 114 |
| **Sending:** two system calls | 19 | 20 | 83 | 19 | 20 | 90 |
| The link | 7.5 | 7.5 | 33 | 7.5 | 7.5 | 34 |
| **Waiting** behind scans on the link | 3.7 | 5.7 | 24 | 3.5 | 7.2 | 25 |
| Until a running worker or donor reads its socket | 10 | 13 | 55 | 10 | 15 | 64 |
| For a host's worker that has no core | | 1.8 | 4.9 | | 0.9 | |
| For a donor's thread that has no core | | 1.4 | | | | |
| For a frame, or a page that is leaving | | 35 | 127 | | 32 | 27 |
| **The service's own thread has no core** | 1.7 | 425 | 650 | 2.1 | 276 | 631 |
| All | 66 | 585 | 1,277 | 71 | 450 | 1,217 |

With `--busy`:

| | Before: typical miss | Slowest 1% of misses | Slowest 1% of queries | After: typical miss | Slowest 1% of misses | Slowest 1% of queries |
|---|--:|--:|--:|--:|--:|--:|
| **Computing:** the query itself | | | 139 | | | 117 |
| The fault, noticing it, and resuming | 9.4 | 86 | 216 | 11 | 225 | 155 |
| Books, look-up, opening, mapping and unprotecting | 17 | 29 | 105 | 19 | 46 | 108 |
| **Sending:** two system calls | 21 | 22 | 89 | 21 | 35 | 89 |
| The link | 7.5 | | 32 | 7.5 | 7.5 | 30 |
| **Waiting** behind scans on the link | 2.5 | | 38 | 3.0 | 11 | 14 |
| Until a running worker or donor reads its socket | 10 | 14 | 76 | 12 | 53 | 91 |
| For a host's worker that has no core | | 46 | 60 | | 68 | 74 |
| For a donor's thread that has no core | | 1,900 | 1,610 | 0.1 | 278 | 235 |
| For a frame, or a page that is leaving | | 641 | 1,306 | | 35 | 11 |
| **The service's own thread has no core** | 1.3 | 993 | 3,966 | 1.6 | 327 | 4,042 |
| All | 68 | 3,762 | 7,655 | 75 | 1,085 | 4,973 |

**The typical miss is 4-7 µs slower,** by under one in each of several steps. That was not traced to any one change.

## What stands in the way of twice native

- **The misses themselves.** A query at the p99 has 4.6 of them, and they take 400 µs with no wait for a core, beside 90 of its own. That is already over three times native.
  Alone, a miss takes 49 µs on this guest. Beside scans every step in the kernel is slower, and sending alone is 19.
- **The service's own thread,** for 40% of such a query. It is behind another service, an evictor or a scan, or its halted vCPU is waking. The daemon's workers are seldom the cause.
- **On the busy machine,** four fifths of the slowest queries is that thread, and most of it before the query's first fault, where the daemon cannot see it.
