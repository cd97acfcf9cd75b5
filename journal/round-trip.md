# The network's part of a miss

**Problem.** From the host's call to send a read until it held the opened page took 28 µs at the median and 33 at the
70th percentile, which is where the graph service's p99 access falls. In a hot loop the same path took 17-20 µs.

## Method

We put cycle counters along the path in the real host and donors, and ran `farfence bench graph --hints` on a 32-vCPU
Zen 3 guest that ran nothing else. Runs there differ by up to 20%, and machines by more, so rival designs were switched
at run time every 64 misses, and compared within a run. The counters and switches were not kept.

| Step, median µs | Before | Rehearsing | And sealed replies |
|---|--:|--:|--:|
| Host signs the request | 0.16 | 0.15 | 0.16 |
| Kernel: send, until the donor has read it | 6.29 | 5.19 | 5.21 |
| Donor checks the tag | 0.27 | 0.15 | 0.18 |
| Injected link (3.05 due) | 3.27 | 3.17 | 3.17 |
| Donor finds, copies and checksums the page | 1.39 | 1.12 | 1.06 |
| Donor signs the reply | 1.18 | 1.11 | 0.47 |
| Kernel: send, until the host has read it | 7.65 | 5.64 | 6.00 |
| Host checks the tag | 0.81 | 0.83 | 0.22 |
| Injected link (4.36 due) | 4.54 | 4.44 | 4.44 |
| Host opens the page | 1.18 | 1.16 | 1.20 |
| **Whole, p50** | 28.0 (27.8-28.7) | 23.3 (23.1-23.5) | 22.5 (22.2-26.1) |
| **Whole, p70** | 32.5 (32.4-33.6) | 24.8 (24.6-25.6) | 24.3 (22.8-28.0) |

Each cell is the median of three runs. The first two columns come from the same runs. The third comes from later ones,
in which the second column's design gave a p70 of 25.6 (24.3-29.9).

What is left is 11.2 µs of kernel, 7.6 of link, 2.2 of cryptography and 1.1 of fetching a page from the donor's DRAM. A
profile of the kernel's part is flat: no function has over 3.5%, and a datagram that one core sends to itself still
takes 4.8 µs. The link is charged once: each end holds a message for what is due, and about 0.1 µs more.

## The path goes cold

We had blamed cache lines moving between cores, and the freeing of the previous packet, which the kernel leaves to the
next send. A bare UDP probe, with one read every 400 µs on a busy machine, said otherwise:

| Bare UDP, two runs | Round trip p50, µs |
|---|--:|
| Plain | 15.5, 16.3 |
| Each end sends itself a datagram once after each real send | 14.2, 14.8 |
| The same every 100 µs | 10.4, 10.5 |
| Every 30 µs | 10.3, 10.3 |
| That, with one buffer and `sendto` | 10.1, 10.0 |
| That, and connected sockets | 9.8, 9.7 |

So the loss comes with time, even on a core that never stops spinning. It nearly vanished when the machine fell idle, so
we suppose that the core's other hardware thread displaces our code and branch history. The guest has no counters to
confirm it, and on bare metal the gain may be smaller.

A polling thread now rehearses every 80 µs (0640b5d). In the real system 30 µs was no better, and 150 µs was 0.5-1.2 µs
worse at p70. A donor serves its latest read again, since a bare datagram left its own code cold. A rehearsal takes
about 6 µs, so one read in thirteen finds a given end busy with one; the figures include that. It costs no core, as the
thread was spinning anyway. We did not send real reads to keep donors warm: a host has 40 of them, and they share the
link.

| Also tried | Result | |
|---|---|---|
| Small messages copied into one buffer, and the link's books done before the message is due | 0.5-0.7 µs together | Kept |
| Connected sockets | 0.3 µs for both ends, once warm. A donor cannot connect, and a lane would need a socket for each donor | Probe only |
| `poll` or `epoll` before `recv` | 0.9 and 2.9 µs slower | Probe only |
| Page fragments instead of one large allocation, by `UDP_SEGMENT` | 1.2 µs slower | Probe only |
| No UDP checksum; no `UDP_GRO`; no libc wrapper | No change | Probe only |
| Warming the ciphers while the reply is awaited (in 0640b5d) | Under 0.1 µs. They were slow on that processor, not cold | Removed |
| Prefetching the stored page before copying it (b9850b6) | 0.13 µs slower | Removed |

## Pages were authenticated twice

On our first machine GMAC took 0.2 µs a page, and we had stopped counting it. Without AVX-512 the library takes 0.8. The
host's own seal already proves more than the transport's tag, so a reply to a host's read now leaves its pages out of
the tag (1df2948). That took 1.3-1.9 µs off p70, and takes the same work off every page of a scan. The price: a page
altered on the way is noticed one step later, and is logged and written back as if its donor had damaged it. Writes and
pulls keep the full tag, because a donor cannot open what it stores.

Opening would be faster with 256-bit VAES, which that processor has and Debian's intel-ipsec-mb does not use. We did not
write a cipher of our own for an estimated 0.6 µs.

## io_uring and AF_XDP

Both are in 4c3d0b1, bare and without rehearsal. Only the caller uses io_uring: one multishot receive with provided
buffers. AF_XDP runs at both ends, in veth's copy mode, with three frames a page.

| Median of seven rounds | Back to back, µs | Paced p70, µs | Stream, GiB/s |
|---|--:|--:|--:|
| Loopback: bare UDP | 11.5 | 15.5 | 3.2 |
| Bare TCP | 15.8 | 17.6 | 2.6 |
| io_uring, watching the ring with no call | 24.1 | 31.3 | 2.5 |
| io_uring, with a call once the ring's flag is up | 13.1 | 18.0 | 3.3 |
| Our transport | 11.9 | 12.5 | 3.1 |
| veth at MTU 1500: AF_XDP | 10.8 | 12.7 | 0.6 |
| Our transport | 14.7 | 15.7 | 2.7 |

AF_XDP wins a read by 3-4 µs (1.8-3.2 on another machine), and we do not ship it. It needs a BPF program on the
interface, a receive queue for each socket, where a host has hundreds of sockets, and its own routing, ARP and IP
headers, for which the rival paid nothing. That is no longer plain sockets. On a card with zero-copy support it is the
next thing to try.

## Beside scans

A miss took 8-15 µs longer at the median, and the counters split that into link queues (2-3 µs at the median, 11 at p70)
and everything else running slower on a busier machine. The worst queue is the host's own, where a request waits behind
eight pages of write-back.

We suspected the injected link of being harsher than a real one, which mixes packets. At a sender it is not: the design
specifies one queue that is blind to classes, and such a queue holds a whole `UDP_SEGMENT` burst ahead of the request.
For the receiver we built an exact model of mixed packets (b9850b6). Replies waited 1.0-1.3 µs *longer* at the median,
since the simple model does not count a message that is still coming in. So the stand-in errs in our favour by that much
under load, less whatever both models overcharge a lane that reads late. We kept the simple one, which needs no lock.

Only shorter bulk messages help. Three runs each; alone, the service's p99 access was 31-38 µs.

| Pages in a bulk message | Waits for the link, sum of each way's p70, µs | p99 access, µs | Scans, GiB/s |
|--:|--:|--:|--:|
| 8 | 10.2-11.4 | 48-57 | 1.67-1.73 |
| 4 | 4.6-5.8 | 45-46 | 1.47-1.69 |
| 2 | 2.9-3.2 | 43-46 | 1.38-1.44 |

A real machine's queue often has bands, so urgent sockets now ask for the first (ae014d7). Under `pfifo_fast` at 100
Mbit/s a request sent right after a bulk message arrived in 21 µs instead of 2,500. At 1 Gbit/s that probe saw no
difference. With paced scans at 2 Gbit/s the gain is lost in the noise: p99 access of 213-256 µs against 225-336. The
injected link ignores it.

## The bulk path

With one thread at each end, 15 pages a message and no injected link, on Zen 5 (one profiled run each):

| µs a page | Loopback | MTU 1500 |
|---|--:|--:|
| Reading: host, including opening | 1.4 | 1.7 |
| Reading: donor | 1.7 | 1.8 |
| Writing one copy: host, including sealing | 2.0 | 1.6 |
| Writing: donor | 2.0 | 1.7 |

The writes' order is noise. Most of it is the cipher, the kernel's two copies and its zeroing of fresh buffers, and the
donor's wait for DRAM. Joining the pieces at MTU 1500 costs about 0.12 µs a page, so we left it. The library has no
multi-buffer GCM, and one page already fills its pipeline.
