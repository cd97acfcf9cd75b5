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

## Spinning on two cores

With the weights in place, the service alone on two cores was slower than at the baseline. Four spinners, the host's and three donors',
passed the cores among themselves every 8 µs, so none ever saw the long wait that makes a spinner give up. We switched off each
suspect in turn: rehearsals, the weights, keepers, the early wake-up and spinning. Only the last shortened the tail in every run. A spinner that
gave up after eight short losses of its core in a row hardly ever did so. So a machine of under four cores does not spin.

| Two cores, three alternate runs | Spinning | Not |
|---|---|---|
| Unmodified: access p99, µs | 164-174 | 154-164 |
| Its query p99, ms | 1.3-1.8 | 0.8-1.0 |
| Hinted: query p99, ms | 23-122 | 0.9-1.2 |
| Daemons' cores | 1.4-1.7 | 0.3-0.4 |
| Beside two scans: access p99, µs | 188-227 | 143-152 |
| Miss p99, ms | 0.8-1.8 | 1.7-1.9 |
| Query p99, ms | 3-11 | 4-17 |
| The scans, GiB/s | 0.06-0.15 | 0.22-0.24 |

The far tail beside scans is the price. A donor with two cores to itself would probably gain by spinning; we did not measure one.
