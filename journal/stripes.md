# Striped userfaultfds

## The problem

To wake one thread, the kernel walks every sleeper of the userfaultfd, under its one lock. With 256 threads that capped a process near 50,000 misses a second, and near 66,000 when crowds were woken in rounds.

## What the kernel allows

Read in the source of Linux 6.12, and run on 7.3.

| Fact | Consequence |
|---|---|
| A range changes its userfaultfd only by leaving one and joining another. In between it is not served, and it loses its write protection | Memory in use cannot be striped, so the count of threads comes too late to decide it. Extents move just before they are committed |
| Each run of pages under one userfaultfd is a mapping | Bands widen with the process, and free ones return to stripe 0 when there are 1,024 |
| Any userfaultfd of a process can fill or unprotect any of its registered pages, but wakes only its own sleepers | Lifting protection stays one call, so a refusal has changed no page |
| A move must go through the userfaultfd of its destination | Moves are cut at bands |
| A fork is reported to one stripe after another, and each takes pages again once its own report is read | The daemon changes no page between the first report and the last. It finds out which are to come by asking each stripe |
| A child's userfaultfd dies with the daemon that read it | A resumed child may have some stripes and lack others. It offers a new one for each, and is told which to use |

## Options

| Way | Result |
|---|---|
| 32 userfaultfds for every process | Not built. Every shell would hold 32 of the daemon's descriptors |
| Stripes that a fork does not report | Not built. The child would lose every page's protection, and be unserved for a moment, at each fork |
| **The other 31 are made when a process passes 128 MiB** | Kept. The evictor keeps `/dev/userfaultfd` and its ring for that. A smaller process has no further mapping or report, and no further descriptor in the daemon |

## What it gains by itself

`farfence bench misses --writes 0 --size 512M --duration 1s`, on 20 cores of a busy AMD guest, donors included. The same build with and without stripes, alternately, twice each. The partition's lock was still on the path.

| Threads | One userfaultfd, no rounds | Stripes |
|--:|--:|--:|
| 16 | 133, 134 | 153, 151 |
| 256 | 51, 38 | 109, 118 |

These are thousand misses a second. With 1 GiB and 1,000 threads, one run gave 66 with rounds and 87 with stripes. With 96 MiB and 256 threads on 10 cores, rounds gave 39 and their absence 42, so they were deleted.

The link's roofline is 740, and the rest of the gap is in the daemon. Misses that all fall in one band, or in a process's first 128 MiB, still share one userfaultfd.
