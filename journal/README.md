# The journal

Each entry has a problem, the options that were tried, their numbers, and the choice. Entries are not kept up to date: [the manual](../README.md#documentation) describes today's product.
[`bugs`](bugs) has a report for each bug, open or fixed. The README lists the open ones.

## Paging

| Entry | Decision |
|---|---|
| [memory-mechanism](memory-mechanism.md) | Far memory is private anonymous memory under userfaultfd |
| [held-pages](held-pages.md) | Pages that the kernel holds without a pin are found by trying to migrate them |
| [cheaper-tests](cheaper-tests.md) | A job's scan is tested by the block, and other dirty pages share their tests; a scan to a hole is unsound |
| [wanted-pages](wanted-pages.md) | A page that is wanted while it leaves is put back by a thread of its own |
| [held-pages-after-fork](held-pages-after-fork.md) | A page that was dirty at a fork leaves only once the daemon has seen it migrate |
| [no-page-is-parted](no-page-is-parted.md) | Every call that could part a page from its holder goes through one test |
| [spent-frames](spent-frames.md) | A frame whose page lives on in a relative is spent |
| [lent-priority](lent-priority.md) | The daemon lends priority to an evictor that is starved in the kernel's locks |
| [uncounted-moves](uncounted-moves.md) | The kernel's count of moved pages is not trusted |
| [failed-accesses](failed-accesses.md) | A handler of `SIGBUS` may retry a failed access, or leave, but not skip it |
| [resumed-forks](resumed-forks.md) | A child outlives its snapshot, because its parent stands still |
| [commit-on-touch](commit-on-touch.md) | Room is taken at the first write |
| [room-for-children](room-for-children.md) | A child of `fork` gets room of its own |
| [holds](holds.md) | A memory call holds other threads' faults, so it is one step |
| [memory-tie](memory-tie.md) | Every address space holds its own userfaultfd |
| [restart](restart.md) | The host daemon survives its own death by storing almost nothing |
| [successor](successor.md) | A successor stands ready, serves first, and rebuilds later |
| [one-rule-for-the-supervisor](one-rule-for-the-supervisor.md) | Every wait of the supervisor has a limit, and it ends if no daemon can serve |
| [legacies](legacies.md) | A daemon leaves its keys, settings and addresses to its successors |
| [quick-takeovers](quick-takeovers.md) | A dead daemon's counters mute themselves, and unchanged copies need no audit |
| [ranges](ranges.md) | Extents are granted, cloned and freed many at a time, and get their versions when written |
| [stuck-processes](stuck-processes.md) | A process that is stuck in the kernel holds up only itself, even across a restart |
| [full-tmpfs](full-tmpfs.md) | A full tmpfs refuses memory, and kills no daemon |

## The time of a miss

| Entry | Decision |
|---|---|
| [fault-latency](fault-latency.md) | What a fault costs, and which wake-ups were removed |
| [round-trip](round-trip.md) | The network's part of a miss, step by step |
| [pools](pools.md) | Two pools of workers serve all processes |
| [pools-by-class](pools-by-class.md) | Services and batch work have their own workers |
| [plain-faults](plain-faults.md) | A plain fault takes no lock |
| [stripes](stripes.md) | A large process has 32 userfaultfds |
| [evictors](evictors.md) | A busy process has several evictors, and write-backs go by donor |
| [crowds](crowds.md) | Many threads queue for frames outside the lock; what bounds a lone miss |
| [pauses](pauses.md) | A crowd of writers pauses while its pages move; a service keeps its new slabs |
| [walks](walks.md) | Memory calls, forks and restarts work a little at a time |
| [nudges](nudges.md) | An unmodified thread spins in a signal handler instead of sleeping |
| [look-ahead](look-ahead.md) | A waiting thread interprets its instructions onward, and asks for the pages that they need |
| [native-looks](native-looks.md) | Looks run as native code, in passes, and keep off the address space's lock |
| [services-tail](services-tail.md) | Evictors offer their cores, services preempt batch work, and what is left of the tail |
| [miss-timeline](miss-timeline.md) | Where a miss's time goes on a full host |
| [threads-without-a-core](threads-without-a-core.md) | Why no nudge by io_uring, longer spin or key in the program, and moving a waiting thread to an idle core |
| [where-a-miss-waits](where-a-miss-waits.md) | Computing, sending and waiting, in the typical miss and in the slowest misses and queries |
| [lost-cores](lost-cores.md) | A stand-in for a donor's readers, a poller that never rests, and keeping cores awake |
| [who-takes-the-core](who-takes-the-core.md) | A slow query on a full host against its limit, real-time priority, and what the stand-in had cost |
| [scans-in-pieces](scans-in-pieces.md) | A scan's evictor gives services its core between pieces, and what bounds the other cures |
| [hint-batches](hint-batches.md) | A batch of hints is spread over both copies and several pollers |
| [writes](writes.md) | A page that is likely to be written is mapped dirty at once |
| [unchanged-pages](unchanged-pages.md) | A dirty page that proves unchanged is not sent, by an option that is off for what it shows donors; why changed parts are not sent alone |
| [first-writes](first-writes.md) | What failed to make first writes cheaper; the lock's share of a write-back |
| [gathered-pages](gathered-pages.md) | Dirty victims gather for one test; each change to eviction by itself; the roofline of writes |
| [collectors](collectors.md) | Settings for runtimes, and blocks ahead of an allocator; a shelter for queries that gained nothing; `BGSAVE` |
| [store-stalls](store-stalls.md) | What holds graph stores back |
| [client-spinning](client-spinning.md) | A process spins for the daemon only while its CPU is idle |
| [crowded-hosts](crowded-hosts.md) | Urgent threads are raised, instead of bulk ones lowered |
| [processor](processor.md) | The daemons' weight among cgroups and sessions |
| [light-hosts](light-hosts.md) | What a lightly used host costs |
| [fewer-misses](fewer-misses.md) | Two cures for services' misses, and compression, were not kept |

## Scans

| Entry | Decision |
|---|---|
| [read-ahead](read-ahead.md) | One page of each batch is left out, and its fault asks for the next |
| [scans](scans.md), [scan-pipeline](scan-pipeline.md) | Scans move in batches, with few turns at the lock and a deep window |
| [short-runs](short-runs.md), [sweeps](sweeps.md) | Read-ahead for column stores |

## Dividing the cache

| Entry | Decision |
|---|---|
| [allocation-research](allocation-research.md) | What is known about dividing a cache, and what was taken from it |
| [replacement](replacement.md) | Replacement works without seeing hits |
| [miss-curves](miss-curves.md) | Where miss curves come from |
| [controller](controller.md) | Floors first, then weighted slowdown, with smoothing and hysteresis |
| [benefit](benefit.md) | A job takes a service's frames only for a measured gain |
| [cgroup-account](cgroup-account.md) | One account for each memory cgroup |
| [waits](waits.md) | Where a miss's time goes, and who is to blame |
| [turns](turns.md) | Jobs that thrash together take turns |
| [warming](warming.md) | Gained frames are filled at once, and jobs that start together get theirs in order |
| [goals](goals.md) | A service states its slowdown, and feedback finds its size |
| [settling](settling.md) | How long quotas take to settle in a cache of 24 GiB |
| [explain](explain.md) | What `explain` shows at the quota, and how good its advice is |
| [owners](owners.md) | One process owns a run's reservation |
| [shrinking](shrinking.md) | How neighbours hand frames to a new reservation |
| [debts](debts.md) | Pages that arrive without a frame are their own run's debt |
| [run-records](run-records.md) | A run is admitted once |
| [ties](ties.md) | A lock keeps a run alive |
| [lasting-terms](lasting-terms.md) | A run keeps what it was granted |

## Programs

| Entry | Decision |
|---|---|
| [runtimes-get-advice](runtimes-get-advice.md) | Java and Node are told which options to set, and are given none |
| [interposition](interposition.md) | Memory becomes far by detours in libc, not by a new allocator |
| [older-glibc](older-glibc.md) | The preload library loads under glibc 2.28 |
| [glibc-sites](glibc-sites.md) | How every place that makes a diverted call is found |
| [foreign-filters](foreign-filters.md) | Paging needs one call beyond systemd's usual list, and tries its calls at the start |
| [unseen-calls](unseen-calls.md) | Every route to a discard is trapped or refused |
| [sigsys](sigsys.md) | Calls that the filter cannot attribute |
| [static-children](static-children.md) | The filter is inert for static programs |
| [small-processes](small-processes.md) | A process attaches only once it needs far memory |
| [handler-stand-ins](handler-stand-ins.md) | Each handler runs through a stand-in |
| [own-signal-stacks](own-signal-stacks.md) | Our signals use only our own stacks |
| [robust-mutexes](robust-mutexes.md) | How robust mutexes in far memory survive their owner |
| [runtimes](runtimes.md) | What language runtimes and servers needed |
| [library-contract](library-contract.md) | The library has an allocator's contract |
| [counting-waits](counting-waits.md) | Every wait is counted by kind, and how far `explain`'s slowdown is from the clock |
| [first-writes-without-a-trip](first-writes-without-a-trip.md) | Why isolated first touches stay trips, a child's unseen copies, and zeros without room |
| [habits](habits.md) | Zeros, brief mappings, lazy frees, sealing and sparse touches in memory that fits |
| [overheads](overheads.md) | A process discards resident pages by itself |
| [resident-programs](resident-programs.md) | Heaps open ahead, and resident pages move in `mremap` |
| [spared-pages](spared-pages.md) | An allocator's small discards are zeroed in place |

## Fork

| Entry | Decision |
|---|---|
| [fork-in-the-client](fork-in-the-client.md) | Fork is served inside the system call |
| [guarded-pages](guarded-pages.md) | A child's inherited pages are write-protected |
| [headroom](headroom.md) | Pins, locks and snapshots draw on one amount, and on what the cgroup has free |
| [unserved-children](unserved-children.md) | What has far memory but no partition is killed |
| [births](births.md) | A new partition uses what was made ready |
| [fair-births](fair-births.md) | Runs take turns at making processes |

## Copies and failures

| Entry | Decision |
|---|---|
| [replicas](replicas.md) | Two copies, no coordinator, and one repair operation |
| [scatter](scatter.md) | Copies are scattered over all donors |
| [three-copies](three-copies.md) | The number of copies is a term of the run |
| [groups](groups.md) | Each process lives on few pairs of donors |
| [reserved-room](reserved-room.md) | A run reserves donors' room as a number, not as copies |
| [room-line](room-line.md) | A job waits for room by asking again, and a pid or a container names a replica |
| [fleet-table](fleet-table.md) | Donors share one table, and one function gives its room |
| [rebalancing](rebalancing.md) | Hosts place and move copies without agreeing |
| [named-losses](named-losses.md) | A damaged page or a forgotten host puts only its own copies in doubt |
| [restarts-by-labels](restarts-by-labels.md) | A restarted donor's copies count again by their labels |
| [making-room](making-room.md) | A copy that finds no place asks for room, and every host makes it |
| [repair-pace](repair-pace.md) | Repair's pace, and services' tail as a donor dies |
| [repair-at-links-pace](repair-at-links-pace.md) | Repair takes what services leave, and no two donors share much |
| [members](members.md) | Nodes keep the fleet's members on disk, and commands merge their lists |
| [reading-back](reading-back.md) | The host reads a copy that rests on another's word before it frees a third |
| [fresh-proof](fresh-proof.md), [leads-about-proof](leads-about-proof.md) | A free or a loss needs fresh proof |
| [rescue](rescue.md), [rescue-by-progress](rescue-by-progress.md) | Donors repair for a host that shows no progress |
| [stalls](stalls.md) | What stalled accesses when a donor failed |
| [ailing-donors](ailing-donors.md), [late-donors](late-donors.md) | Hosts try donors with test pages, and go around one before judging it |
| [overload](overload.md) | How overload is told from a fault |
| [overload-bed](overload-bed.md) | A test bed whose links charge for each packet, and 0.7.0's figures on it |
| [staying-calm](staying-calm.md) | Why a late donor gets less traffic |
| [bearable-queues](bearable-queues.md) | A donor's queue is borne for half a second, whatever its round trip has been |
| [real-work-judges-donors](real-work-judges-donors.md) | Lost writes count against a donor that passes its trials |
| [host-identity](host-identity.md) | Boots, twins and backups |
| [cloned-hosts](cloned-hosts.md) | A running host that is cloned, or set back to a snapshot |

## Donors

| Entry | Decision |
|---|---|
| [donors-keys](donors-keys.md) | An admission key signs each donor's key, and all but pages' messages are encrypted |
| [donor-store](donor-store.md) | The store is one file on tmpfs |
| [owned-memory](owned-memory.md) | A donor owns its whole size, in huge pages |
| [donor-threads](donor-threads.md) | A donor's readers follow the load, and send from the store |
| [store-format-3](store-format-3.md) | Random salts, a claim, and a migration that moves pages |
| [keeping-a-stores-name](keeping-a-stores-name.md) | A store in use has a second name |
| [limits](limits.md) | A donor heeds its cgroup and its machine |

## The network

| Entry | Decision |
|---|---|
| [transport](transport.md) | UDP for everything, with sessions and an injected link |
| [wire-growth](wire-growth.md) | A message gives the sizes of its parts, so releases can add to them |
| [ipv6](ipv6.md) | A socket takes both families only once it needs to |
| [key-rotation](key-rotation.md) | One cluster key in common is enough, and removing one ends its sessions |
| [link-rate](link-rate.md) | Nodes find their link's rate from delay |
| [own-load](own-load.md) | Each process has a window, so that our own traffic does not delay heartbeats |
| [no-hot-donor](no-hot-donor.md) | Reads lean towards the less busy donor, which may use all its cores |
| [false-alarms](false-alarms.md) | What is left of overload that is taken for failure |
| [donor-windows](donor-windows.md) | A host's processes share one window and one delay for each donor |
| [second-reads](second-reads.md) | A slow read is asked of the other copy at once, and writes soon go around a dead donor |
| [two-classes](two-classes.md) | Services' packets are marked, and nodes see whether that works |
| [streams](streams.md) | One request reads many messages ahead |
| [compression](compression.md) | Short pages on the network, with no change to the store |
| [link-sharing](link-sharing.md) | The classes share the link by weight |
| [credit](credit.md) | A donor gives each host a rate |

## Operating

| Entry | Decision |
|---|---|
| [containers](containers.md) | A container is paged by a wrapper around runc |
| [unpaged-processes](unpaged-processes.md) | The host daemon looks for large processes that are not paged |
| [live-settings](live-settings.md) | A change to a running host lasts until its setting is edited |
| [operating](operating.md) | Commands ask every node themselves |
| [unknown-nodes](unknown-nodes.md) | A command takes a node's silence for a no |
| [new-user-trial](new-user-trial.md) | What a reader of the manual could do and diagnose, and how the manual changed |
| [operators-keys](operators-keys.md) | Only an operator's key changes the fleet |
| [rolling-upgrades](rolling-upgrades.md) | The channel and the state grow by addition, and say what they need |
| [split-by-job](split-by-job.md) | The partition, the extent map and the commands are split by job, and by locking rule |
| [one-release-back](one-release-back.md) | An upgrade without a stop is from the release before only |
| [upgrade-to-0.4](upgrade-to-0.4.md) | The upgrade from 0.3.0, as it was checked |
| [upgrade-to-0.7](upgrade-to-0.7.md) | The upgrade from 0.6.1, earlier stores, and a new user's trial of 0.7.0 |

## Tests

| Entry | Subject |
|---|---|
| [what-the-soaks-missed](what-the-soaks-missed.md) | The soak discards and locks through takeovers, and returns old stores beside cuts |
| [quick-builds](quick-builds.md) | A folder is compiled as one unit, caches outlive a checkout, and stages overlap |
| [promise-tests](promise-tests.md) | Which test checks which promise |
| [simulator](simulator.md), [simulator-coverage](simulator-coverage.md) | The simulator, what it found, and what it covers |
| [testing-programs](testing-programs.md) | Each memory call meets pages in each state |
| [tests-attach-late](tests-attach-late.md) | The rigs attach late, as users do |
| [stock-kernels](stock-kernels.md) | Debian 13's kernel, in a guest |
| [half-speed](half-speed.md), [starved-machines](starved-machines.md) | Fault tests on slow and crowded machines |
| [strict-again](strict-again.md), [second-reading](second-reading.md), [second-reading-0.6](second-reading-0.6.md), [second-reading-room](second-reading-room.md), [changed-tests](changed-tests.md), [steady-tests](steady-tests.md) | Tests that had been loosened, and what that hid |
| [leads-on-long-calls](leads-on-long-calls.md) | Suspected stalls in calls and eviction, and what trials showed |
| [promises-of-0.6.1](promises-of-0.6.1.md) | Where the manual promised too little or contradicted itself, and how each case stands |
| [fault-check](fault-check.md), [final-check](final-check.md), [promise-check-0.4](promise-check-0.4.md), [promises-after-0.6.1](promises-after-0.6.1.md), [promises-of-0.7.0](promises-of-0.7.0.md) | Independent checks of the promises |
| [remainders-of-0.7.0](remainders-of-0.7.0.md) | Which remainders of fixed bugs are listed as open ones |
| [check-0.6-programs](check-0.6-programs.md), [check-0.6-daemons](check-0.6-daemons.md), [check-0.6-miss-path](check-0.6-miss-path.md), [check-0.6-copies-and-room](check-0.6-copies-and-room.md), [check-0.6-release](check-0.6-release.md) | Independent checks of 0.6.0 |

## Measurements

| Entry | Subject |
|---|---|
| [benchmark-method](benchmark-method.md), [benchmark-details](benchmark-details.md) | How the benchmarks measure, and why |
| [baseline](baseline.md), [figures-0.3](figures-0.3.md) | The figures of the first working version, and of 0.3.0 |
| [program-costs](program-costs.md) | What real programs pay |
| [figures-0.6](figures-0.6.md) | The runs behind 0.6.0's figures |
| [figures-0.6.1](figures-0.6.1.md) | The runs behind what 0.6.1's fixes cost |
| [figures-0.7.0](figures-0.7.0.md) | The runs behind 0.7.0's figures, beside the first version, 0.6.1 and swap |
| [figures-not-repeated](figures-not-repeated.md) | Earlier figures for cases that 0.7.0 did not measure |
| [baselines-0.6.1](baselines-0.6.1.md) | 0.6.1 on the benchmarks of runtimes, allocators, large processes and a busy machine |
| [figures-after-the-tail](figures-after-the-tail.md) | The work on the tail and on writes, timed alternately with 0.6.1 |
| [figures-after-goals](figures-after-goals.md) | The full host against 0.6.1 once more, and a slowdown that is not traced |
| [slower-than-0.6.1](slower-than-0.6.1.md) | Four suspected losses, of which one was the benchmark's; a tick during a takeover |
| [baselines-0.5](baselines-0.5.md) | Benchmarks with the fleet's loads, and 0.5.0's figures in them |
| [timing-the-new-miss-path](timing-the-new-miss-path.md) | The rebuilt miss path and donor, timed alternately with the old ones |
| [tests-that-failed-by-chance](tests-that-failed-by-chance.md) | The causes of flaky fault tests |
| [quota-figures](quota-figures.md) | The controller's figures |
| [scale](scale.md), [scale-runs](scale-runs.md) | The fleet model, and the runs at scale |
| [fleet-model](fleet-model.md) | The model at the real load, and the faults that it found |
| [status-cost](status-cost.md) | Status and metrics cost in proportion to hosts plus donors |
| [separate-machines-0.6](separate-machines-0.6.md) | Deaths and restarts on separate machines, beside a scan of 100 GiB |
| [where-the-time-goes](where-the-time-goes.md) | The main job on 300 hosts and 40 donors, against what the links allow |
| [calm-on-separate-machines](calm-on-separate-machines.md) | The same again, with a rack's loss and an upgrade: donors' full links still cause a storm |
| [snapshots-and-restarts](snapshots-and-restarts.md) | Snapshots, large hosts and rolling restarts |

## Details that are too fine for the manual

[The design](design-details.md), [the cache](quota-details.md), [the transport](transport-details.md), [programs](rare-calls.md) and [commands](command-details.md).
[Words](words.md) says which of the source's words the manual has dropped, and what they mean.
