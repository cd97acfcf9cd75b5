# The independent check of the promises

The checker was written from the requirements and the documents, by a model that wrote none of the product before it. It
shares no paging or replica code with farfence. It did then write the fixes below, so those are checked only by the
tests that found them and by the simulator. [promise-tests.md](promise-tests.md) maps each promise to its tests.

## What was promised

| Source | Promise |
|---|---|
| Requirements | A frame is reused only after two live donors hold its page; one donor's loss loses nothing |
| Requirements | A process reads its latest write, across evictions, crashes and restarts |
| Requirements | A reservation is kept, or regained in 100 ms, whatever neighbours do |
| Requirements | Without capacity or replicas, allocation fails explicitly |
| Requirements | Two copies again within 10 minutes, with faults served |
| Design | No timeout destroys or frees anything. True loss gives `SIGBUS` for those pages alone, and shows in status |
| Design | Programs outlast their host daemon, and never see zeros. A forked child has a snapshot |
| Design | Copies lie in different failure domains. Room is kept to repair the largest donor, and from batch work |
| Design | A flapping donor or a cut-off host starts no repair storm. A pause and then the partner's death lose nothing |
| Design | Short of replicas, writes wait and reads go on. Pinned pages never hang a process |
| Design | Reserved frames are never lent, and standing reservations are always there |
| Docs | Damage is found by a read, a restart or the scrub, and mended. A drain never leaves one copy |
| Docs | Dead processes and rebooted hosts give their room back. Status says `HOST_BLOCKED` when programs wait |
| Docs | Loopback by default; nothing without the key; no user or host reaches another's pages or reservation |

## Method

Each thread of the recorder owns one cell of every page. Threads therefore fault on the same pages at once, yet each
history stands alone, and the rule is one line: an access sees what the one before it left. A write reads first, or a
stale page would be overwritten unseen. The client judges nothing, so a record can be judged on another machine.

## What it found

No run of the unaltered product gave a wrong read. The faults were in progress, status and access.

| Found | Cause | Fixed in |
|---|---|---|
| `SIGBUS` on freshly allocated memory | Most likely a stale fault report poisoning a freed page. The simulator found that at the same time, and it has not recurred | `feaf5bf` |
| One copy for ever, with only the path between two donors cut | Repair retried the same pair | `c0a84f5` |
| One copy for ever in a full fleet with domains of 3, 1 and 1 donors | The room kept back was in the domain of the surviving copies | `342dc45`, `45cbef5` |
| The same, now and then, with four equal donors | The room was exact, and its last place could be beside the surviving copy. Four donors now fill to 2/3, not 3/4 | `45cbef5` |
| Programs stuck on reads showed only a warning | Only waiting writes counted as blocked | `7d70445` |
| Any user could take a standing reservation | It went by the run's name alone | `0a90c86` |
| Misplaced pages counted as a copy, and reads later hung | The checksum did not cover the place | `2027fef` |
| A donor restarted at once found its store locked | The lock's descriptor was also mapped, and a mapping can outlive its process. Seen once; the cause is inferred | `554837c` |
| `fork` failed while donors flapped | Each new failure looked like a stalled repair. Seen once, on two cores | `440aa5b` |
| `fork` failed during `SIGTERM` of the host daemon, which took 10 s | The daemon served calls after it had stopped admitting and freeing children | `4b54ce0` |

With every seed dead, status found no host and gave `single_copy_bytes` 0. That let the suite's own wait for two copies
pass vacuously, until it also required a host. Such totals are now null.

Still so, and stated in the guarantees:

- `fork` waits for the repair of all its process's pages. For 100 GiB that will be long; it was not measured.
- One donor added to a full fleet gives no grant until copies have moved to it.
- A user may claim the latency class. What a user commits across runs is bounded only if the operator sets `user-commit-limit`.

## Where the tests were wrong

- *"At rest" programs were not.* A sweep leaves some dirty pages, whose write-back rightly makes new copies.
- *Counters were no measure of mending.* On two overloaded cores donors took up to 2.7 times the writes needed, and a
  rewrite also mends a torn page. The tests now look in the store.
- *A run's reservation is divided with its children,* so a forking parent is not sampled.
- *The kernel's counts are not atomic.* A busy service that sits exactly at its reservation was read as short in up to
  3 of about 900 samples by the walk in `smaps`, and in 1 of 1,241, by one page, with `RssAnon` as well. A short sample
  now needs two short readings in a row. A true dip shorter than one reading would go unseen.

## Rare failures of the suites

Running the `system` and `faults` stages over and over, on a few overloaded cores, found two.

| Seen | Cause | Evidence |
|---|---|---|
| A forking run's quotas added up to more than its limit, in two runs of the stage | The product: status read each process's quota at a different instant | 10 of 309 samples were over before the fix, and none of 421 after |
| A host daemon ended by a `SIGKILL` that its test had not sent, once | The fixture: it killed the groups of programs long reaped, whose numbers other tests' daemons could have by then | Inferred. Numbers wrapped about every 80 s, and the kernel had killed nothing for memory |

## Does the suite catch anything?

| Planted bug | Result |
|---|---|
| Free a frame after one acknowledgement | Missed at first: the paused donor found the writes in its socket. Caught since that donor is killed instead |
| Write back with only one failure domain up | Caught: `SIGBUS` |
| Commit without a grant | Caught, as a hang where a refusal was due |
| A new daemon forgets the outbox | Caught: zeros and old writes |
| The host accepts an old version | Missed by the four tests of old pages, where an honest donor refuses first. It is one of the simulator's planted bugs |

## Not checked here

Speeds and stalls, which belong to the benchmarks. Real power loss and separate machines, for which `record.py` is meant.
A donor's tmpfs filled by another program. Anything larger than 200 MiB, two or three hosts, and five donors.

## One page short of a reservation

One sample in 2,282 showed a service 4 KiB below its reservation, about once in dozens of runs of the suite. Sampling
without pause showed why: eviction stopped exactly at the reservation, so a busy service sat on it in 16% of readings,
and five of 2,173 read one to three pages low. The pager's table never counts a page that is not mapped, so we take
those for the kernel's counts not being atomic. But those counts are what a user's monitor sees, and what the promise is
checked by. Eviction now stops 32 pages higher. The lowest of 3,206 readings was then at least 16 pages above.
