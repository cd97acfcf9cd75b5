# How an unmodified thread waits

**Problem.** With shared pollers, a thread that sleeps in its fault still takes 75-85 µs at the 67th percentile of bare misses on a
full host, where a thread that gives a hint takes 26. The difference is one CPU going to sleep and being woken.

## The rivals

Each was first built as a bare miss, with no eviction and no cipher: 36 sleeping services on 24 CPUs of a Zen 3 guest with Linux 6.18, and
four polling donors on eight more. Three runs of each. The rows marked * are the floors of `farfence bench full-host`. The others were throw-away probes.

| p67, µs | 12 busy neighbours, 2 pollers | 4 busy neighbours, 3 pollers |
|---|--:|--:|
| Sleep * | 85-118 | 75-77 |
| Sleep, woken as the read leaves | 80-99 | 67-72 |
| Nudge: a fault counter raises a signal, and the handler posts the address * | 55-61 | 54-55 |
| A keeper for each CPU, which the counter wakes, and which wakes the thread from there | 52-56 | 50-52 |
| **Nudge, and the poller reads the address from the counter's ring** | **32-34** | **31-32** |
| A hint * | 27-28 | 26-28 |

The counter's signal needs an interrupt, which takes 20-30 µs on these guests. In the plain nudge the read starts only after it. But the kernel
writes the sample before it raises the interrupt. A poller that watches the ring starts the read at once, and the two overlap. That is the whole gain,
and where interrupts are cheap the design is still a hint's cost plus a signal.

The keeper needs nothing in the program, which we liked. It also needs a counter for every pair of thread and CPU, and it was 20 µs slower.

## Not tried

- **Spinning inside the kernel,** in a BPF program on the fault path. It should match a hint. The hook that it needs, function tracing, is refused on our
  machines, and we did not look for another.
- **An io_uring poll on the userfaultfd,** which keeps its submitter awake without a handler. By reading, it wakes every such thread of the process
  at each fault, and makes their `epoll_wait` fail with `EINTR`. [A later probe](threads-without-a-core.md) showed that, and short writes too.

## What a signal in any fault can break

| Danger | What we do |
|---|---|
| The frame, 3.4 KiB with AVX-512, overflows a coroutine's stack | Only a thread with an alternate stack is nudged, and each new thread is given one |
| The program's own alternate stack is tiny. The first version killed such a program; an independent check found it | The thread withdraws, and faults on purpose until the daemon has switched its counter off |
| A collector's stop signal arrives during our handler, and takes our stack for the thread's | The handler runs with every signal blocked |
| The kernel gives up a fault that it must retry whenever a signal is pending, for ever | The same fault twice switches the counter off |
| A thread spins through a donor's outage | After 150 µs it faults again, which switches the counter off. It then sleeps, and signals reach it |
| A program blocks or handles the signal | It is `SIGSYS`, which `farfence run` already keeps for itself. So the library alone is never nudged |
| Each local fault pays for the interrupt | A counter rests for 100 ms once most of its faults are local |

What remains visible is in [programs.md](../docs/programs.md#spinning-and-sleeping). That is why only the latency class spins by default.

The counter does not say whether a fault is a write, so a write miss is two faults unless the page is [guessed writable](../docs/architecture.md#a-pages-life).
