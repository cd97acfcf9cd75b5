# A check of 0.6.0's changes to the daemons

By a model that had written none of it, on `ba29222`, `1d04f4b`, `ba25c7b`, `8565bc4` and `75c5138`. It ran real daemons on one machine of 32 cores, mostly at a load of 70 to 180, with scripts of its own that are not in the project.
Machines were simulated: a reboot is a kill with the tmpfs files removed, another kernel is another boot id, a cut is an nftables rule, and a wrong date is a preloaded `clock_gettime`. No systemd was running.

## Finds, worst first

| Find | Shown by | State at `75c5138` |
|---|---|---|
| **`free-ended-boots --force` freed a living machine's latest boot** | A twin ran briefly and stopped. The first machine returned, but could not reach one of four donors. The listing showed no ended boot. Its daemon was then stopped, and `--force` freed it on that one donor's word: 7,881 of 8,192 pages raised `SIGBUS` | Fixed by `978a61f`, and tried again. `--force` still frees whatever has ended when it runs, and names it, even if an earlier listing did not |
| **An allocation was refused while donors took their memory** | 1.5 GiB on three new donors of 2 GiB got `ENOMEM` in 0.1 s, and the message blamed the room for repair. The guarantees say that it waits | Fixed by `1d04f4b`, and tried again |
| **A shrink to a few extents never ends** | With no fault, a donor of 256 MiB that was resized to 8 MiB kept 16 MiB of copies for 70 s, and gave no memory back. No move could take another donor above the mean | `7a55a31` fixed it for equal donors. With one of five twice as large, a resize to 16 MiB still kept 20 and 32 MiB for 55 s. The emptiest donor probably has those extents' other copies |
| A donor's own drain outlasted its cause | Its store's path became a symbolic link. It was stopped, the path was mended, and it started as draining | Fixed, and tried again on `1d04f4b` |
| `--check-config` passed a store that had no room to migrate | A full store of 128 MiB on a tmpfs 2% larger. The start then refused, and changed nothing | Fixed, and tried again on `1d04f4b` |

One fault of 0.5.0 is unchanged, and is not among the known issues. When a donor dies just before a `fork`, another thread's `malloc` waits for the repair: up to 3.3 s on `ba25c7b`, and 2.9 s on 0.5.0. The fourth guarantee says that such allocations go on.

## Reproductions of 0.5.0's faults

Nine scripts showed faults of 0.5.0: inherited poison, containers that pass for machines, a filtered `mincore`, a hidden store, the manual's unit on Debian 12, the order of a shutdown, a donor's slow stop, a kernel without `cachestat`, and a scanned store.
Only their set-up was changed, to give donors an `identity-dir`. All nine held on `ba29222` and on `8565bc4`, and the race for poison held in five runs of five. One further run of the slow stop could not test, which led to the second find.

No fix took a script's premise away. But the one for a shutdown leaves the daemon running once the unit's order is right, so the daemon's part was tried separately, below.

## The promises, and the soak

Programs recorded every access while nodes were killed, paused, cut off, slowed, drained, damaged, rolled back and destroyed. A checker replayed the record, after it had caught a planted stale, lost, torn and `SIGBUS` page. Donors really took their memory.

| Promise | How it was judged |
|---|---|
| One donor's or one domain's loss loses nothing, nor does another once no copy is single | No `SIGBUS` or lost page, with each loss made as soon as status allowed |
| A process reads its latest write, and a child its parent's at the `fork` | Every read against a model |
| A reservation is kept | The programs' own counts of resident pages |
| Memory is refused, never lost, and room returns | Only `ENOMEM`, no failed first touch, and no copy left at the end |
| Two copies again, with or without the host | Calm within 40 s, and three losses in turn while hosts were away |
| No stall of a second beside a fault | **Not judged.** That needs idle cores |
| Hit rates, quotas' moves, and the promises between users | Not judged |

There were 31 runs of 50 s or more: plain, on full donors, with hosts away, with losses that do not wait for repair, with constant forks, and with resizes. The first four and the forks ran on `ba29222`, and again on `ba25c7b` and `8565bc4`.
The first 29 had 93 million reads and 30,000 forks. No run had a stale, torn or wrong page, and `SIGBUS` came only where losses did not wait. Of 37,430 scribbles on stores, 15,383 hit a page in use.

The soak asked that an empty store give its memory back. A donor now keeps it, so it asks that the store have no copy record, and hold its size. While a donor shrinks, it may have granted more than it lends. Four runs failed:

- One saw counters fall. The machine had reused three pids, for programs with another name or host. The checker now goes by all three.
- One saw `mremap` of lost pages fail with `EFAULT`, as 0.5.0's manual already said. The checker now allows that only where it allows `SIGBUS`.
- In two, with resizes on `1d04f4b`, a `fork` took 1.02 and 1.04 s before any fault, about a second after the donors' start. They were probably still taking memory. That limit was not changed.

## Each fix, tried as a user would

Every program checked all its pages. All of this held on `8565bc4`, except where a commit is named.

| Subject | Tried |
|---|---|
| Twins | A twin filled the fleet, two donors died in turn, and the twin shut down in order. The first machine then had all its pages, also after the twin's boot was freed while it was paused |
| Silent hosts | A namesake with a cloned disk, and damaged owner records, were never taken for ended, on donors that free unasked. Nor was a host that had moved (`ba29222`) |
| Shutdown | `SIGUSR1` and then `SIGTERM`, while programs forked, called `exec` or were static, just after a start, and with a donor down or paused. All saved their data. A donor that was away keeps its copies, as an ended boot's |
| Backups of a host | Six beside the running daemon, and five while it was away (`1d04f4b`), harmed no program. After a restore with the date 400 days back, all new versions were above the old. A program that had begun since was killed, as documented |
| Operators' keys | Six commands were refused with a missing, unlisted or public key, and with the cluster key. Revoking took effect at once. A list with a byte order mark and CRLF worked |
| A cut-off rack | With its seeds rebooted and cut off, status did not vouch for two copies, and `ok-to-stop` said no |
| Default domains | Eight reboots of three machines with six donors. Every extent was on two machines after each |
| Forged pages | 19 runs on `ba29222`, and two again, with all or 1% of a donor's pages forged, and then drains, pauses, rescues, new donors and restarts of the host. Every page read right, also after the forger's death. In six more, a good donor died after a forgery had been read |
| Damage in a running donor | Ten runs on `1d04f4b`, with a pause, cut or restart. Once it was found and status showed no single copy, the other donor could die |
| Stores | Nine ways of renaming, unmounting, covering or replacing all donors' stores under writes, each followed by a restart of all. Another fleet's donor refused a store. Copied and exchanged stores lost nothing |
| Forks | Four threads wrote and discarded while two forked, and each child checked every word. In six runs on the last three commits, 14,356 forks met 816 kills or stops of the host daemon, 86 deaths of donors and 91 restarts. No word was wrong, no child killed, and no `fork` refused |

## The migration

Real fleets of the earlier releases wrote the stores. A reader that shares no code with the product compared each copy's versions, seals and contents before and after, and checked the new checksums.
A donor then died, and the new daemons had to bring every page back to two copies.

| Written by | Each of three stores | Kills during each migration | Result |
|---|---|--:|---|
| 0.5.0 | 1 GiB on a tmpfs 2% larger, with 11 MiB free, and about 220 copies, 60 clones and 55 rescues | 44-50 | Whole, on `ba29222` and `8565bc4` |
| 0.5.0 | 128, 256 and 512 MiB | 0-29 | Whole, on `ba29222` |
| `de3d16e`, format 1 | 512 MiB on a tmpfs 2% larger, with about 110 copies, 28 clones and 28 rescues | 30-36 | Whole, on `ba29222` and `8565bc4` |
| `f85139e`, format 1 | 512 MiB on a tmpfs 2% larger, with about 52 copies and 27 clones | 15-25 | Whole, on `ba29222` |

The last row's repair failed twice by the script's own mistakes. It paired copies by ticket, which the migration changes on purpose there, and it killed a second donor before the first loss was repaired.
Releases of format 1 refused a half-migrated store. A full store of 128 MiB lacks the 6 MiB that a migration needs, so it was refused unchanged, and 0.5.0 served from it again.

## The limit on `mremap`

[The argument](bugs/mremap-at-the-limit-on-mappings.md) holds as a limit. This was judged by reading. A far move takes several steps and may wait for the daemon between them, and the count of mappings belongs to the whole process. So no margin is safe from calls that cannot be held.
The outcome is an error or a stop with a message. The manual names inline calls and `dlopen`, but not `shmat`, nor more than 64 calls under way at once.
