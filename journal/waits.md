# Where a miss's time goes

## The problem

A service had a query p99 of 31 ms while `top` showed 77 µs. The daemon timed a miss from its own request, so it left out the waits for a worker, a frame and a core, which are those that grow under load.

## Each wait

| Wait | How it is measured | Set aside, by reading |
|---|---|---|
| A spinning thread's, for a worker | Its counter's sample now bears the kernel's time. The oldest unread one counts, since an unanswered thread faults again | |
| A sleeping thread's, for a worker | Every 19 ms a thread counts the unread reports. By Little's law their mean number is the waiting done each second | A report of userfaultfd bears no time. A counter for every thread would take a descriptor and a mapping each. The pool's own queue shows one turn's wait, and not the backlog in the kernel |
| For a frame | From the reading of the report until it is served. Any part in which write-backs had timed out, and none was stored, goes to the donor that left them unanswered | |
| For the link | Reads now bear the stamps that bulk traffic had, so the donor's time cancels out with no common clock | Heartbeats come every 2 s, and their round trip ignores outliers on purpose |
| A reply's, for a worker | The kernel's time of arrival | |
| For a donor | The rest. It goes to the donor that was asked first, so a hedge blames the slow one | |
| For a core | `schedstat`, for up to 64 threads of a process every 2 s | Pressure files need a cgroup for each run |

The count of unread reports gives a mean, and the histogram needs a time for each miss. Dividing the mean among the misses would turn one chance sighting into a false millisecond for a quiet service.
So the daemon times how long it takes to read as many reports as it counted. That misses bursts between two counts, which the mean still has.

The controller keeps its old measure of a stall, since more cache cures none of the added waits directly.

Status does not warn of slow misses. What is slow depends on the service, so that threshold is in the alert rules.

## Cost

`farfence bench misses --size 256M --threads 1 16 --writes 0 --duration 1s`, eight runs of each build in turn, on ten cores of a busy 32-core virtual AMD EPYC. Medians, and ranges:

| | Without the stamps | With them |
|---|--:|--:|
| One thread: a miss's p50, µs | 29 (27-32) | 30.5 (28-35) |
| One thread: its p99, µs | 82 (71-92) | 81.5 (68-104) |
| 16 threads: thousand misses a second | 122 (114-138) | 122.5 (112-132) |

The ranges overlap, but a cost of about 1 µs for a lone miss cannot be ruled out. It was not timed on a quiet machine, or with a full host.

With 256 threads that only miss, `top` gave a p99 of 2.6 ms, and `explain` had 56 threads waiting for a worker, 51 for a frame, 11 for a donor and 7 for the link.
The workers seemed only 69% busy, since a visit counts for at most the pool's patience. So they count as the bottleneck from 35%.

## What it gets wrong

- If the whole daemon is paused, its workers may read the reports before they are counted. Only spinning threads and misses in flight then show the pause.
- A lost packet is blamed on the donor, as is a worker that loses its core between reading a report and sending the request.
- The kernel's time of arrival is trusted for a second. A longer pause of a donor or a worker is blamed on the link for the rest.
- Holders are ranked by what they used, which need not be what they did wrong. Their pages are as their own channels count them.
