# A check of three copies, `touch` and reserved room

By a model that had written none of them, on builds from `44b21fc4` to `773fef84`. It extended [the last check's](check-0.6-miss-path.md) scripts, which are not in the project, and ran real daemons on one machine of 32 cores, mostly at a load of 140 to 320.
It found one new loss, and refusals in a fleet with room. After `d70ca75e` it found no wrong byte and no hang.

## The promises

The last check's promises were judged again, and these too:

| Promise | How it was judged |
|---|---|
| Three copies outlive any two domains, and the third comes back | Two donors were destroyed together as soon as status allowed. No `SIGBUS`, and no third copy missing 40 s after the last fault |
| `touch`, compression, late attaching and groups change no byte | Every access against a model, with options drawn at random for each run |
| With `touch`, only a write fails, after its wait, and a parent keeps its grants | Beside a program that takes all the room: no `SIGBUS` on a read, on a page that the first process has written, or before its extent has waited 5 s |
| A child is killed only for lack of room, and with a message | Allowed only in runs that fill the donors on purpose |
| Reserved room outlasts neighbours, restarts and repairable losses | No refusal within it, beside such a program on each host |
| Programs run on through `set-host` and changes of headroom | Also with the daemon killed in the middle. Services count their own resident pages |

New loads make quick series of reads, writes, discards and locks of one page, leave most extents unwritten, work across the far end of a mapping of 2 TiB, and fork small processes that then grow.

## Faults that it catches

| Fault | Reported |
|---|---|
| A stale, lost, torn or unreadable page, or a discard that does nothing, planted in the program | Before every run, or it stops |
| Two copies where it expects three | 273,461 accesses with `SIGBUS` |
| No room reserved where it expects some | 6,957 refusals |
| The real bug that `d70ca75e` fixed | 35 lost reads, a stale one and a `SIGBUS`, in 22 s |

It missed that bug in every run at first. Its author had the cause by then, and the load that only reads most extents was written from that. So the loads are blind to what nobody has thought of.

## Counts

75 runs, most with 20 to 40 s of faults, had 91 million reads, 40 million writes, 1.1 million discards, 118,000 calls of `mremap` and 22,000 forks.
Host daemons were killed over 1,100 times. A donor or domain was destroyed, damaged or set back 496 times, and two donors at once 105 times. 23 runs failed, for the reasons below.

## Finds

| Find | Shown by |
|---|---|
| With `touch`, one donor's pause killed a child that fitted the fleet | Two runs, and then a direct case. [Fixed](commit-on-touch.md#a-pause-that-killed-a-child) |
| With groups and no fault, programs that fork many times a second get `ENOMEM` in a fleet with room. [Fixed](groups.md#frequent-forks) | 3 to 7 times in each of three runs of 20 s, on 20 donors of 400 MiB. With `touch` and two copies, status showed the fleet 18 to 47% full at those times. `fork` fails after 1.4 to 3.7 s, with `map` too. With `touch`, `mremap` fails within 10 ms, probably because `Parting` gives up on an extent that is not settled |
| The same programs were refused on five and eight donors | Two runs, which status showed up to 57 and 65% full. Their use swings fast, so the fleets may have been full between two looks |
| With `touch`, a first write gets `SIGBUS` when its host is cut off for a minute, and later writes to a refused extent fail within a second | Both are meant. The manual now says so |
| In a later pass, such a cut got a program killed, since it came back to the refused page | Once. That is as the manual says |
| With three copies, a `fork` took 7.2 s after the last fault had ended | Once, in that pass, at a load of 118. The cause was not found. That run had `touch` and was short of room, which fits [a loop](groups.md#frequent-forks) that is fixed since |
| Stalls of 1 to 2.2 s with no fault | Those that were looked at began in a run's first two seconds, at a load over 140, when donors were probably still taking their memory |

The checker was wrong too. After a read into a lost page had failed, the recorder left that page in its pipe, and reported 440 wrong reads: the first bore the failed write's stamp.
It took its own damage to a store for records, and a reused pid for the same process. It did not expect `ROOM_LOW` or `LONG_WAIT` on full donors, nor that `mlock` and `MADV_POPULATE_READ` fail on a lost page.

## Not covered

Stalls on idle cores, hit rates, cgroups, pins beyond the headroom, `at-risk`, configured room, and `exec` from a small process. Refusals during overlapping faults are allowed, unless the room was reserved.
Processes over 1 GiB, more than 20 donors, and real networks.
