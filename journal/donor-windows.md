# One window and one delay for each donor

**Problem.** [Each process had a window](own-load.md) for all its donors together, and timeouts followed only heartbeats. So a late donor closed the window for the others, each process learnt every queue afresh, and two thirds of the replies on a slow link answered needless repeats.
On [300 starved hosts](where-the-time-goes.md), overloaded donors were also called slow, and ten times as much was copied as a real death took. All links here are **simulated**.

## The design

A host keeps, for each donor and direction, how long bulk answers take and how many pages may be on their way (`host/link/donor_window.h`). Timeouts follow that delay. A reply that is later than heartbeats explain brings on a trial, as its timeout used to.

| How processes share a window | Outcome |
|---|---|
| One count of pages in flight | Not built. Each reply would have to wake another process, in a fair order |
| A rate, of the window in each round trip | Not built. Until the first answer it is far too high on a slow link |
| **Equal shares, of a page at least** | Kept. A page uses up more of its flow's share the narrower its donor's window is |

The window halves behind a queue of 8 ms on the network, as before. It now also halves while a donor gives no answer within 50 ms, so one that is short of cores gets less work.

## What we got wrong

| Seen | Cause | Change |
|---|---|---|
| Beside a donor that was 500 ms late, four pages were in flight | A page was charged by its prompt donor's window for the whole wait | It is charged by the donors that have yet to answer |
| An access still took 1.02 s there | A least window of 1 MiB a second is too little for 160 threads | Beyond 100 ms, which windows do not cause, it grows eight times as fast |
| Modelled hosts that were short of cores did nothing but repeat | Answers to repeats seemed prompt, and the host's own lateness was left out | Such answers only raise the delay, and it counts until the reply is read. Only the trial leaves that part out |

## An overloaded donor keeps its copies

A donor that says that requests lie unread, in one round of four, stays *late* for half a minute before it is called slow. Writes go around it meanwhile, and nothing moves.
In the model, two of six donors kept a part of their processor time for 12 s, while 40 hosts wrote (`fleet_model overload --weak-donors 2`). Both rows have the shared windows.

| They keep a twentieth, a tenth, a fifth | Called slow | Extents copied | Thousand pages written |
|---|--:|--:|--:|
| Slow after two seconds | 79, 80, 39 | 160, 89, 148 | 1,273, 1,300, 1,084 |
| After half a minute | 0, 0, 0 | 77, 21, 30 | 1,093, 1,105, 772 |

It has a price. Less was written, and an extent that is written meanwhile has only one complete copy for longer, though each of its pages has two. Donors were called silent as often as before, about three times by each host.

## Finding a rate

In the model of [a cold start on links of 2 Gbit/s](link-rate.md), eight seeds each, the faults' p99 in the first second fell from 3.1-5.2 ms to 0.4-1.0. Through the repair it rose from 365-401 µs to 430-492, and one seed of eight had 1.6 and 2.4 ms.
The model's scans had not used the window for reads before, so a part of either change is the model's.

## What was not done

Of four bugs that this was to close, only [the round trip](bugs/round-trip-is-never-learnt.md) is. The tests of [a late donor](bugs/late-donor-closes-the-window.md), [filling hosts](bugs/filling-hosts-wait-for-frames.md) and [a cold start](bugs/cold-start-makes-single-copies.md) still fail now and then on overloaded cores.

The plan was to replace `RateFinder`, `LossLimit` and most of the trials too, and so delete 900 lines. They all remain.

We tried the windows without any finding of rates, in that cold start, with one seed.

| | Faults' p99 before the death, ms | Through the repair | A host's scans, MiB/s |
|---|--:|--:|--:|
| Rates are found | 0.47 | 0.43 | 20 |
| Windows alone | 40 | 147 | 16 |
| They halve at a queue of 250 µs, and go down to four pages | 2.2 | 48 | 21 |
| At 60 µs, and down to two | 1.1 | 45 | 21 |

Sixty hosts at their least windows already keep a queue at a donor, and donors' pulls have no host's window. A rate for each donor in place of the window was not tried. It would need the donor's sum over all hosts, which is what credit is, and credit needs the donor's own rate.
A delay cannot replace the trials either: it tells neither a slow link from a long queue, nor anything of a donor that has been gone around.

Repair at the links' pace can give a donor's pulls a `DonorWindow` for each source. To read from the less busy donor, compare the two `ReadTimes` in `reluctance_to_read`.
