# A donor with many threads

A donor answered all awaited reads, and all heartbeats, on one thread. That made [103-117 thousand reads a second](baselines-0.5.md#one-donor), where its share of full hosts is 200 thousand. Beyond that its heartbeats
waited over half a second, so overload passed for silence.

Figures are from `farfence bench donor` over the **simulated** link, on an AMD guest. It had 20 cores, of which a local patch gave the donor eight, while compilers ran on the other twelve. They are ranges of three runs unless they say otherwise.

## Results

| | Before (one run, on five cores) | Now |
|---|--:|--:|
| Most reads a second, thousands | 124, on one core | 589-639, on six |
| p50 at 10 thousand, µs; three runs each, alternating | 20.5-22.3 | 21.2-22.5 |
| p99 at 10 thousand, µs | 80 | 71-96 (four points) |
| p99 at 200 thousand, µs | Unanswered | 86-164 (eight points), on 4.1-5.1 cores |
| Heartbeats' p99 in overload, ms | 545 | 0.6-8 |
| Answered when a million are asked, thousands | | 449-574 |
| Bulk reads, GiB/s; cores for each | 9.3; 0.52 | 12.0-13.5; 0.44-0.49 |
| Bulk writes, GiB/s; cores for each | 10.9; 0.43 | 9.1-14.2; 0.41-0.56 |
| Idle, of a core | 0.7% | 0.6-1.0% |

Three alternating runs on a guest whose own vCPUs were being kept waiting gave 89-106 thousand reads before and 332-388 now, with tails of milliseconds for both.

**Roofline.** A link of 25 Gbit/s carries 730 thousand reads a second. One costs about 9.5 µs here, in a flat profile that is mostly the kernel's, which on loopback includes the caller's receiving.

## Sockets

Each thread has its own socket at the donor's one address (`SO_REUSEPORT`), and a classic BPF program, which needs no privilege, picks the socket by a request's class and counter.
The first socket is bound before it is made shareable, so a second donor still finds the address taken. This step alone gave 634 thousand reads, in one run.

These were set aside without being built:

- The kernel's own hash keeps a flow on one socket, so a host with two ports would get two threads at most.
- One socket for all threads has the shortest queue, but every spinner would pull at its cache lines.
- A port for each thread would have to be told to callers whenever the count changes.

Since one lane now reaches several threads, its replay window takes no lock. Readers of the catalog count themselves on their own cache lines.
If one thread stalls while the others take 512 more requests of a lane, what waits for it is dropped as too old, and the host asks again.

The first thread judges the load from its own share. With windows of 4 ms, the second that began with a step from 10 to 200 thousand had a p99 of 67-426 µs (279-4,784 while the machine was busiest), and later ones 59-73 on 3.1-4.0 cores.
Closing the window after 1 ms of work gave 91-139 for the step. It costs about one more core, since chance bursts also add a thread.

Bulk threads still share one socket, because hosts' trials rely on a queue delaying all messages alike.

## Overload

After 32 requests without a pause, a thread empties its socket into a queue for each host, and serves those in turn, by pages. A repeat of a waiting read is dropped.
It takes in at most four for each that it answers, so a flood of over four times its pace queues in the socket again, unfairly. A hedge still adds a read at the other donor.

The commit "Let a donor that is far behind drop hedges" marked them, and dropped them behind 64 waiting requests. We held three donors to a quarter of a core in all, and 400 threads missed on them, in three runs each, in turn.
That made 45-51 thousand misses a second, against 45-48 without it, and the same p99 of 30-35 ms. So it was taken out again. Our guess is that a donor that lacks cores also answers heartbeats late, and a hedge waits three of their round trips.

## Spinners and lighter threads

A spinner offers its core every 8 µs, but Linux does not give it to a lighter thread. More spinners thus starved the bulk threads, wherever donors had few cores. Those threads now watch how long they wait for a core. Each cell is one run of `bench full-host`, with 16 services.

| While they wait | Three donors on five cores, look-ups: access p99, µs; query p99, ms; jobs' misses a second | Five on five, scans: access p99; query p99 as a donor dies; two copies in |
|---|---|---|
| All readers spin on | 75; 2.8; 41,000 | 72; 1.7; 5.3 s |
| **Only the services' first spins** | 60; 1.0; 77,000 | |
| None spins (the commit "Stop a donor's spinning while its bulk threads lack a core") | | 95; 1.1; 4.0 s |

## Pages from the store

A host opens every page, so its reads are sent from where they lie, with no copy, checksum or page lock. That holds only for a page that this process has seen intact under the same label.
The body is kept from reuse meanwhile. If a label changed during the send, the reply is sent again from a checked copy. A host ignores a torn page of an old version.
Any other page that fails to open is read back with `Read::checked`, and the donor then finds and names the damage. A page that a clone's write tore costs a warning and that read, and no verdict.

That is the gain in the row of bulk reads. With three cores, one run took 0.38 for each GiB/s. A third of what is left is waking callers that sleep, which on a network their own machines would do.

## Joining pieces

With real frames of 1,500 bytes, all pieces were copied under one mutex. With 32 bins, and up to eight threads instead of six, writes rose from 1.9-2.0 GiB/s to 4.7-7.1, in two runs each. Reads stayed at 3.6-4.4, since frames are cut in software.

## What gained nothing

- **A lone read is no faster.** It spends 5.2-6.2 µs between leaving the port and the end of its send. What the checksum cost is lost in the spread.
- Prefetching the whole page: 5.5-6.1 µs. Without rehearsals: 5.8-7.7.
- Non-temporal stores for writes: 196-204 ns a page against 208-221, in a bare loop.

Not tried: joining the replies to several requests into one send, and `MSG_ZEROCOPY`, which loopback copies anyway.
