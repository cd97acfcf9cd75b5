# When the host runs out of cores

**Problem.** The fence covered frames and the link, and not processor time. With 48 processes on 32 cores, or with two scans on two
cores, the graph service kept its hit rate and still fell behind its arrivals: query p99 was 2-3 s and growing. A miss needs
three threads to run in turn (the demand lane, a donor's urgent thread, the program's own), and each waited out the slice of
some scan's lane.

## Options

Two cores for everything, two scans, 2 s a run. One figure is one run. These variants were switches in one build, and were not committed.

| Change | Query p99 | Miss p99, ms | Scans, GiB/s |
|---|---|---|---|
| None | 2.35 s | 5.1 | 0.41 |
| 100 µs slices for the latency class's lanes and the donors' urgent threads | 1.5 s | 3.0 | 0.28 |
| Those, and for the service's thread; `SCHED_BATCH` for bulk threads | 1.9 s | 4.8 | 0.44 |
| Those, with bulk threads at nice 10 | 79 ms | 2.0 | 0.23 |
| Urgent threads at nice -10 | 25, 37 ms | 2.2 | 0.29-0.33 |
| **Urgent threads at nice -19 with short slices**, the service's too | 16, 21 ms | 1.4-1.6 | 0.11-0.18 |
| That, and the service itself at nice -10 | 15, 30 ms | 1.3-1.6 | 0.18-0.19 |

We expected short slices to be enough, since they let a waking thread preempt. They do so only while the thread is owed time,
and a lane that serves thousands of misses a second soon is not. Weight is what counts.

With 48 processes on 32 cores, the two rounds in which the hypervisor left the machine alone gave 107 ms with the weights and
slices, and 21 ms with the service at nice -10 as well. Rounds in which it took a tenth of the machine gave seconds whatever we did.

## Choice

Raise the urgent threads, to -15, and the latency class's bulk lanes to -10. Lowering the bulk threads works too, but they also
free frames for reservations and carry repairs, and other programs on the host would then starve two promises.

A real-time policy would beat both, and was not tried: a client could then keep a real-time thread busy with hints.

Programs keep their own priorities. A reservation buys frames, and an operator who wants a service to have the CPU first has
`nice` and cgroups for that.
