# The transport: UDP for everything, plain calls, sessions, and the injected link

A page miss has about 15 µs in all, 6 of which the injected link takes. Early probes had shown a spinning round
trip of 7-8 µs over UDP and 11-17 µs over TCP, but with no authentication and only on loopback. The questions
were whether that lead survives a real protocol and an MTU of 1500, and whether bulk traffic needs TCP.

All figures come from `transport_bench` on a 32-vCPU AMD EPYC guest with other work on it: two pinned, spinning
threads, rivals taking turns, the median of seven rounds. Absolute times drift (bare UDP on loopback gave 7.3 µs
in one run and 8.8 µs in another), so compare within a row.

## UDP or TCP

| | Bare UDP | Bare TCP | Our transport, authenticated |
|---|--:|--:|--:|
| One page, loopback, quietest run, µs | 7.3 | 8.1 | 8.6 |
| One page, loopback, two later runs, µs | 8.7, 8.8 | 11.8, 12.0 | 9.5, 9.8 |
| One page, veth at MTU 1500, µs | 16.6 | 13.0 | 11.9 |
| Stream, loopback, GiB/s | 5.8 | 4.6 | 4.4 |
| Stream, veth at MTU 1500, GiB/s | 0.6 | 4.5 | 3.5 |

We chose UDP for everything. Its lead is smaller than the probes suggested: bare TCP was 0.8 to 3.6 µs behind
bare UDP, and in one run it beat our transport. But TCP would have to pay for authentication too, which with our
other work comes to 0.7-1.3 µs. At MTU 1500, TCP streams a quarter faster than we do; we still fill a 25 Gbit/s
link (2.9 GiB/s) from one thread.

The shape of the fleet decided it more than the timings. Each partition serves its own faults on its own sockets.
With TCP that is 300 hosts x 48 processes x 2 classes = 28,800 connections at each donor, or else shared
connections on which one process's reads wait for another's. With UDP a donor reads two sockets. Requests are
idempotent and hedged to the other replica anyway, so TCP's resending would add little.

The price is that there is no congestion control below the receivers' credit, and that one lost piece loses its
whole message. A full message is 44 pieces at MTU 1500, so by arithmetic 1% packet loss would lose 36% of them.
This is a design for a data-centre LAN.

## Cutting messages ourselves

IP fragmentation is the "bare UDP" column at MTU 1500: a sixth of our rate. It also leaves the fragments of
lost messages in kernel memory that all sockets share. We pass the kernel all pieces in one `UDP_SEGMENT` call,
and take them back with `UDP_GRO`. Each piece repeats the 48-byte envelope. That costs 3% at MTU 1500, and buys
one format, a session check before any memory is spent on a piece, and no control message to read the sizes from.

The MTU is learnt by failing: a session starts by assuming 64 KiB, and asks the kernel when a send is refused.
So the same code handles a path whose MTU falls later.

The first version streamed only 1.5 GiB/s at MTU 1500. We suspected the many small copies in the kernel. The
profile put 60% of the receiving thread in our reassembly instead: g++ 12 had compiled `std::ranges::copy` of
bytes into a loop over single bytes. With `memcpy` it was 3.7 GiB/s (f29f00a).

## Plain calls or io_uring

The rival's caller submits its send and its receive in one call, then watches the completion ring. Both use bare
UDP and the same server. It is in 8c50c81.

| One page, loopback, µs | Plain calls | io_uring | io_uring, deferred task work |
|---|--:|--:|--:|
| Quietest run | 7.3 | 20.6 | 7.7 |
| A later run | 8.8 | 23.5 | 9.6 |

We had expected a spin without system calls to win. Presumably the default mode loses because the completion has to
interrupt the spinning thread, which is dear in a virtual machine. Deferring avoids that, but needs a call after all, and
ties the ring to one thread, whereas any thread must be able to take over a miss. Plain calls stay. Multishot receives and AF_XDP are in
[round-trip.md](round-trip.md). Not tried: a kernel polling thread, which takes a core for each ring.

## Sessions

A tag under the cluster key alone would need no handshake, but then any host could speak as any other, and a
restarted donor would have forgotten what it had already served. So each caller proves an X25519 key against
one that the listener makes at every start. A handshake takes about 170 µs of processor time for both ends
together, part of it on the listener's urgent thread. GMAC takes 0.2 µs for a page and 2.4 µs for a full message.

- Counters belong to a lane (one port, one class), not to the session. A shared counter would be a cache line
  that 48 processes' threads fight over, and urgent messages would push queued bulk ones out of the replay window.
- A restarted listener cannot sign its "unknown session", so anyone can forge one. It therefore only prompts a
  hello, and the caller gives up its session when the signed answer says so.
- We missed at first that a restart moves the bulk socket, so that a port which sends only bulk never hears
  the refusal. After 3 ms of silence it now probes the urgent socket.

## The injected link

A thread or a kernel queue in the middle would add a wake-up many times the 3 µs to be injected. So the sender
only books its queue and writes the delay in the envelope, and the receiver holds the message. The hold starts
after the message has been read and checked. Starting it at the send would hide the delay inside the sockets' own
time, which a real link would not do.

At 3 µs and 25 Gbit/s a page's round trip should grow by 7.4 µs. It grew by 8.0-8.4 µs, and a stream ran at the
cap. So the stand-in errs against us, by under a microsecond. It has two more errors of the same sign: a sleeping
receiver may be woken twice for a long-delayed message, and a receiver that reads late still waits the full delay.

At first the receiving queue measured its length from a message's landing time. A port whose thread had been
preempted for 5 ms then dropped what it held, though the link was nearly idle. The length is now measured from the present.

## Left open

Threads that sleep on one bulk socket are all woken by each datagram. `SO_REUSEPORT` would stop that, but would
pin each scan to one thread. Neither cost has been measured.
