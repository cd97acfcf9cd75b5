# The transport's timers, limits and speed

[The manual](../docs/protocol.md) has the format and defines the terms. [transport.md](transport.md) gives the reasons.

## Sending

`SO_PRIORITY` puts urgent messages first in a machine's own queue if that has bands, as `pfifo_fast` has. A message's pieces go to the kernel in one
call, with `UDP_SEGMENT`. If the kernel refuses to segment, as it does on an IPsec route, each piece gets a call of its own.

A caller sends narrow requests once it has missed a reply for 10 to 20 ms. While path probes fail they are repeated, at least every 1.6 s of traffic.

The 384 bytes that a sealed reply's tag covers hold the header and all the items. A page that was altered on the way fails to open, and is read again like one that was lost.
The purpose is part of the nonce, so nobody else can turn a reply into a sealed one.

A processor forgets a path that it has not run for a few hundred microseconds. So a donor's polling thread with nothing to do sends itself the reply to its latest read every 80 µs.
This rehearsal goes over loopback, uses up a counter, and is dropped once checked. A sleeping thread sends none. Hosts rehearsed too until 0.4.0.

## Sessions

A hello proves nothing, since it could be a recording. A challenge proves freshly that the listener has the cluster key. Listeners have no identity beyond that key.

| Event | What happens |
|---|---|
| A send finds no session | The port keeps its latest 16 requests for up to 1 s, and sends them when the session opens |
| The listener restarts | It refuses the next request as `unknown_session`, and the caller says hello again. That request is lost |
| A bulk request has no reply for 3 ms | The port sends a probe to the urgent socket, since a restart moves the bulk one |
| A refusal is forged | The challenge says that the session is still good, and nothing changes |
| A session is idle for 30 s | It may end when another opens. A challenge lasts 10 s, so a recorded proof cannot reopen it |
| The cluster keys differ | The listener answers `wrong_key`, and tools report it |
| The versions differ | The listener answers `wrong_version` with its own, and tools report both |

| Limit | Value | Past it |
|---|--:|---|
| Sessions of a listener | 16,384 | New callers are refused until idle sessions end |
| Open ports of a caller | 16,384 | Opening one fails |
| Unfinished messages at a listener's socket | 512 | The stalest is forgotten |
| Unfinished messages at a caller's port | 64 | The stalest is forgotten |

## The injected link

A node's two queues are shared by all its sockets, and are blind to classes.

1. The sender books its sending queue, and sends at once with the time left in `delay_ns`.
2. The receiver holds the message that long after reading and checking it, so the delay adds to the sockets' own.
3. It then books its receiving queue. With no queue that costs nothing: a message pays for its length once.

A message counts as its length plus 84 bytes. It is dropped if it finds more than 5 ms queued (on a slow link,
256 KiB), or 4,096 messages held at its port. Handshakes, refusals, probes and rehearsals bypass the link.

## Speed

`build/tests/transport_bench CPU CPU` times two spinning threads on loopback; with an address and a network namespace as
further arguments, the server runs there. A round trip fetches one page, either back to back or *paced*, 400 µs apart
like a service's misses. A stream keeps eight reads of 15 pages under way. The transport rehearses and sends sealed
replies; the bare sockets do neither. Both ends rehearse here, though a host no longer does. Every answer is checked.
The figures are from before 0.4.0, and are the median (range) of seven rounds on a
virtual AMD EPYC (Zen 3) that ran nothing else; only those from one path were measured together.

| Path | Carrier | Round trip p50, µs | p99, µs | Paced p70, µs | Stream, GiB/s |
|---|---|--:|--:|--:|--:|
| Loopback | Bare UDP | 11.5 (11.0-12.8) | 16.6 (14.5-17.6) | 15.5 (11.9-18.5) | 3.2 (2.4-3.4) |
| | Bare TCP | 15.8 (15.2-17.9) | 24.7 (22.6-26.1) | 17.6 (16.1-25.6) | 2.6 (2.6-2.7) |
| | The transport | 11.9 (11.7-13.9) | 17.2 (15.1-21.2) | 12.5 (12.4-12.9) | 3.1 (2.7-3.2) |
| | With 3 µs and 25 Gbit/s injected | 19.6 (19.4-21.6) | 28.0 (25.7-28.9) | 20.5 (18.1-21.0) | 2.8 (2.7-2.9) |
| | With 3 µs and 100 Gbit/s injected | 18.6 (18.4-21.2) | 25.5 (24.1-30.5) | 17.3 (17.2-19.9) | 3.0 (2.9-3.2) |
| veth, MTU 1500 | Bare UDP, fragmented by IP | 18.7 (18.0-21.1) | 28.3 (25.8-60.7) | 19.6 (18.7-24.3) | 0.6 (0.5-0.6) |
| | Bare TCP | 15.5 (14.9-16.3) | 25.3 (22.4-37.7) | 17.2 (16.0-21.5) | 2.7 (2.2-4.7) |
| | The transport | 14.7 (11.7-15.2) | 20.3 (15.6-23.5) | 15.7 (12.9-16.2) | 2.7 (2.4-3.8) |

A veth pair passes a message's pieces along as one packet. No physical network card has been measured.

## Fuzzing

```
CC=clang-19 CXX=clang++-19 cmake -GNinja -B build/fuzz -DFARFENCE_FUZZ=ON
ninja -C build/fuzz datagram_fuzz && build/fuzz/bin/datagram_fuzz -max_total_time=60
```
