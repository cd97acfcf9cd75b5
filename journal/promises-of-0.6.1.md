# How the promises stand in 0.6.1

A model compared the manual of 0.6.0 with what farfence set out to promise, with the manual of 0.5.0, and with itself. Some promises had been narrowed after a run failed, so that a bug read like a limit.
Another model took each entry to the manual and the code of 0.6.1. A promise is *restored* if its bug is fixed, and *deliberate* if physics or a choice limits it. Anything else is an *open bug*, which the README lists.

That reading also showed two limits to be bugs, and both were then reproduced: [forks that pass a limit](bugs/forks-at-once-pass-a-limit.md), and [a spliced page that misses a write](bugs/spliced-page-misses-a-write.md).

## Where 0.6.0 promised less than the design

| The manual of 0.6.0 said | In 0.6.1 |
|---|---|
| Two domains that reboot together lose pages | Deliberate. Donors lend memory, and the promise is for one loss. [Three copies](three-copies.md) survive two |
| Damage or a forgery that nobody has found counts as a copy | Restored for a restarted donor, whose copies [count only once checked](bugs/status-is-ok-over-unchecked-copies.md). Later damage cannot be known before it is read. [Open bug](bugs/unread-forgery-counts-as-a-copy.md) for forgeries |
| A page of zeros is not sent | Deliberate. The host records that it is zeros, so no donor's loss can touch it |
| An access may wait without limit, or raise `SIGBUS` | Deliberate. With no copy in reach, the only other choice is a wrong answer |
| The latest write depends on the contract, on `state-dir`, and on no clone | Restored for [clones](cloned-hosts.md). The rest is deliberate, since `state-dir` has the only keys. A backup over it is an [open bug](bugs/program-younger-than-the-state-waits.md) |
| With the library alone, a child gets `SIGSEGV`, and a ring may leave old contents | The first is deliberate: it is [an allocator](library-contract.md). The second is an [open bug](bugs/ring-madvise.md) |
| A later kernel's read may be lost, `vmsplice` may send old contents, and cores omit far memory | [Restored](bugs/unknown-holder-loses-its-pages.md) for reads and for changed pages. [Open bug](bugs/spliced-page-misses-a-write.md) for unchanged ones. Cores are deliberate, since a dump would have to fetch every page |
| A reservation is not promised within 100 ms | Restored in a stronger form: it is never lent, so it has nothing to regain. That a new one [comes at the link's pace](bugs/new-reservation-comes-at-the-links-pace.md) is deliberate, and its program starts only then |
| Only the owner has the reservation, and only what it has touched | Deliberate, so that [a snapshot cannot take it](owners.md). A wrong guess of the owner is an [open bug](bugs/launcher-is-taken-for-the-service.md) |
| Swap can take a reservation, and one user can reserve everything | Open bugs: [swap](bugs/swap-takes-the-reservation.md), [one user](bugs/one-user-takes-all.md) |
| A cgroup or a smaller cache suspends a reservation, a cgroup can kill, and 1/64 cannot be reserved | Deliberate where the memory is not there, and for the 1/64, which other runs need to get on at all. The kill is an [open bug](bugs/cgroup-kills.md) |
| A refusal can take 4 s or 40 s, and `fork` can fail on nearly full donors | [Restored](bugs/allocation-waits-for-a-silent-donor.md) for an allocation that fits. Otherwise deliberate: a silent donor may have the room, and a clone needs it on its original's donor |
| Three refusals are a signal or a death | Deliberate. A write, a process's growth and a child that exists have no error to return. `--commit map` and `--attach at-once` avoid the first two |
| A program gets only `ENOMEM` | Deliberate, since that is all that `malloc` can say. The log and status have the cause |
| Users' limits are off by default, and forks exceed them | Open bugs: [the default](bugs/one-user-takes-all.md), [forks](bugs/forks-at-once-pass-a-limit.md) |
| Ten minutes need two domains, room and fast links | Deliberate: a copy needs a place and a link. Room that lay in the wrong domains is [restored](making-room.md) |
| No room is kept for third copies or unheard donors, or in a donor's last 1/256 for rescues | Deliberate. Third copies now give way to second ones, but [not while their host is down](bugs/absent-host-keeps-its-third-copies.md), which is an open bug |
| For damage, the ten minutes start when it is found | Deliberate, since a faster scrub would take the donor's memory bandwidth. That it [could stall](bugs/new-copies-trap-the-scrub.md) is fixed |
| Some stalls pass a second | Restored for [a death during `fork`](bugs/resumed-fork-holds-writes.md). The others are [open bugs](../README.md#other-bugs) |
| The p99 is 37-85 µs, and not 15 | Deliberate. Without RDMA, a bare miss [costs more than that](miss-timeline.md) |
| Quotas "seldom" reverse, and jobs take turns | Restored to at most once a minute. [Turns](turns.md) are deliberate, but their reversals are an [open bug](bugs/quotas-reverse-often.md) |
| A quota is a run's, and small, static and raw-mapped memory is local | Deliberate, so that forks multiply no quota and [scripts work](small-processes.md). A raw `mmap` is an [open bug](bugs/inline-mmap-silently-local.md) |
| The full fleet is only modelled, and 40 donors back 39 TiB | Deliberate. No such fleet was at hand, and two copies halve the room |

## What had got weaker since 0.5.0

| In 0.6.0 | In 0.6.1 |
|---|---|
| A second loss also needed `unchecked_bytes` at 0, and the figures lagged | [Restored](bugs/status-is-ok-over-unchecked-copies.md) |
| No running host might be cloned | [Restored](cloned-hosts.md) |
| The default failure domain changes at each reboot | Deliberate, since names let [containers pass for machines](bugs/containers-pass-for-machines.md) |
| A refusal may be `SIGBUS`, status 126 or a killed child | Deliberate, as above. A child is no longer killed [for its parent's room](room-for-children.md), and [seldom for a daemon's death](bugs/resumed-fork-loses-its-room.md) |
| Third copies and reserved room might use the room for repair | Restored: [second copies come first](making-room.md), but for the open bug above |
| The wait for donors to take memory has no figure | Deliberate. The kernel's pace of clearing pages sets it |
| Donors cannot overcommit one tmpfs | Deliberate, so that [nobody can take granted room](owned-memory.md) |
| A crashed host's room does not return at its reboot | Deliberate, since [a twin looks the same](host-identity.md) |
| After an orderly stop, repair begins after 15 s | Deliberate, so that [a restart copies nothing](restarts-by-labels.md) |
| With over eight donors, repair takes twice as long | Deliberate, so that [two deaths hit few programs](groups.md) |
| A donor that is out of memory left the list of faults, and `mremap` and `fork` could stall | A donor now owns its memory, so that fault is gone. `fork` is restored. Long calls are an [open bug](bugs/long-calls-hold-up-other-threads.md) |
| A reserved run's other processes may pass its `--limit` | Deliberate. With the limit at the reservation, they would [have no cache](owners.md) |
| A job may get less than its fair share, and wait for turns | Deliberate: [services come first](benefit.md) |
| A hidden cgroup meant 64 MiB and no reservation | Restored where the daemon can read it through the program. Otherwise an [open bug](bugs/unmounted-cgroups-are-guessed.md) |
| A run's processes share one allowance for `mlock` | Deliberate, so that [forks multiply no locks](headroom.md) |
| Each process's first 9 MiB, and static programs, are local | Deliberate. In a cgroup, that is an [open bug](bugs/first-local-memory-overfills-a-cgroup.md) |
| `fork` needs 37 descriptors, and some addresses and sandboxes are refused | Deliberate: the price of [stripes](stripes.md) and of [static children](static-children.md) |
| With `--compress`, pages' lengths leak | Deliberate, and off by default for that reason |
| A key left the JSON, `identity` changes, and only 2,400 runs have series | Deliberate, and in 0.6.0's upgrade steps. No key has gone since |
| Programs had to end once, and a migrated store cannot go back | Deliberate, and only from 0.5.0. [Later upgrades](rolling-upgrades.md) end no program |
| Scans and rewriting jobs were slower | Not restored. 0.6.1 has no work on speed, and [its fixes cost more](figures-0.6.1.md#against-060) |

## Where 0.6.0's documents disagreed

| About | The code, and now the manual |
|---|---|
| Whether any known issue loses a page | Some do, and the README lists them first |
| Whether anything can take the room for repair | Third copies and reserved room may use it, and second copies come first |
| One second or four beside a silent donor | One for an allocation that fits on healthy donors, and four before a refusal |
| Whether a reservation is always kept | Not if its cgroup or cache no longer has the memory. Swap is an open bug |
| Whether three copies survive any two failures | They do, unless status shows that copies are missing |
| Whether reserved room covers a `fork` after a death | [It does](bugs/fork-of-three-copies-is-refused-its-room.md), with two copies. After two losses in a full fleet it may not, which is an [open bug](bugs/fork-without-thirds-makes-no-room.md) |
| What `fork` holds up | Reads while the kernel copies the page tables, and most writes until it returns |
| Whether an unknown driver can lose a read | It cannot, on any kernel: [every changed page is tested](held-pages.md#testing-always) |
| The link that ten minutes need | 10 Gbit/s for 1.5 TiB on 40 donors, or 3 if processes are scattered |
| Whether room is ever freed on a timeout | Never for silence alone. With `free-ended-boots`, a later boot must have called too |
| Whether a store depends on the cluster key | Its pages do not. It is refused if both its key and its address have changed |
| Whether `--check-config` fails only where a start would | It also fails for a cache that is too small for the running reservations |
| Whether `--limit` is the most cache that a run uses | It bounds the quota. Headroom and forks can add to that |
| Whether anything is served without the key | Only metrics, by the exporter, if it is run |
| Which options of a run replace those of `farfence_attach` | The nine that [the library's page](../docs/library.md#forks-and-memory-calls) lists |
| What `DONOR_AILING` means | Slow, lossy or firewalled |
