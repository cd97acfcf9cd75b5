# Six fault tests on two cores

**Problem.** Six fault tests at once on two cores failed every time, and we had avoided that by running two. Two allowances in the soak
also rested on guesses. All figures are from two cores of a busy 32-core machine, and from each thread's times in `/proc`.

## Where the time went

Most tests keep a load running flat out, so the cores are always full. What counts is who gets them.

| Found | Figures | Change |
|---|---|---|
| Linux shared the cores out by session. Each daemon and program had one, and all six tests together had one more, with their samplers and commands | The thousand neighbours' test ran for 3 s and waited 97 s for a core, even alone | Each test has one session for everything. Nice values also count there as they were meant to |
| A partition that was behind called in eight bulk lanes, which made it fall further behind | Six random restarts at once: 8.6 s of bulk lanes in each, and all failed. Then 3.7 s, and all passed | No more lanes than cores |
| Waiting calls polled every 1 ms, faults every 2, and a turn every 0.2 | 350,000-400,000 slices of bulk lanes in that test, then 255,000. It did not pass by this alone | They back off to an eighth of the wait |
| A donor's audits and copies stood behind its writes, though forks wait for them | They waited 300 s for a core, summed, and then 68 | The same precedence |
| Without a second copy, writes crept on and took the frames left for reads | One to three pages a second, by three ways: a reader's fetch of their page, a reader's overdraft, and the retry of unwritable pages. Now none in 33 s, six times | All three are closed |
| A program aborted in its first `malloc`, just after the one that had filled the fleet had ended | Once. Inferred: the daemon had not yet released the room. It did not come back in 32 tries | Such an allocation is tried again once the ends are tended |
| The wait for the scrub | The test read its rubbish back, by when the scrub had mended some of it. In 12 failures of 40 every page had been mended. Then none of 40 | It remembers what it wrote |

A donor also backs a copied body by the run now. We did not measure that by itself.

We had suspected spinning and the latency class's nice values. With no polling cores, the six heaviest tests failed as before. With
nice values of -1 and -2, batch work beside two services went three times as fast, but that is the price that [crowded-hosts.md](crowded-hosts.md) chose to pay.
A session for every `farfence status`, and a larger share for the host daemon, each made things worse.

Before, four runs of the suite failed 2, 4, 1 and 2 tests, in 14 to 18 minutes. With every change here, five runs of five passed, in 10 to 11.
The slowest test took 196 s of its 300.

## Two tests need more than a sixth

| Test | Why |
|---|---|
| 500 programs in 60 s | Alone it takes 9-24 s of both cores. A sixth gives it 20 core-seconds in its minute, and it took 94 and 111 s |
| A keeper's priority | On a full core the daemon rightly stops polling, and then starts no keeper. None came in 3 runs of 9 |

Their sessions get a nice value of -7, which is 49% beside five busy others, or about the nominal half that they had in 0.2.0. At first it was -10, which the checker
found looser. Their limits and loads are as before, and their five neighbours have that much less. Four runs of four passed with -7.

With the product's fixes alone, and a session for each process as before, two runs of five passed. In the other three the thousand neighbours' test overran its 300 s, and once
the false keepers' overran its 30. So the harness's change is needed too: the product's fixes do not make the old form pass reliably.

## Pinned pages

A fault that finds every page pinned draws on the overdraft, and then its process is killed. To see that, a pass over the pages must end.

| Retry | Eight direct readers, limit 8 MiB of 64: MiB in 6 s | 540 of 512 MiB pinned: accesses in 6 s | 768 pinned: killed after |
|---|--:|--:|--:|
| 100 ms after the first refusal | 628-810 | Hung | Not run |
| 100 ms after the last order that freed nothing (0.2.0) | 368-462 | 7,352 | 4.7 s |
| When the pass has ended (`be2a247`) | 653-809 | 912 | 13.6 s |
| **As in 0.2.0, but sooner once a fault has found the overdraft spent** | 547-793 | 10,759-11,970 | 5.6-6.3 s |

Tracking the pass alone costs a whole pass for each few frames of overdraft. The last row at first let a starved program hang: where one order takes
over 100 ms, the timer restarts the pass, and six of six were alive after 70 s. Now no timer restarts a pass before a waiting fault has seen its end, and they die within 22 s.

Retried pages rejoin the queue together, and a fault waits while the evictor is refused each of them. The worst access took 65 ms with 125 MiB pinned, and 360 with 500.
A 40th of a core would make that the 14.5 s that we once saw, but we did not see it again. Retrying a slice at a time would bound it, and is not built.

## Forgetting a donor

A host that could not tell whether its donors lived still reported no sole copies. We stopped one donor, destroyed its partner, and ran the host for
3 ms a second. `forget` went ahead without `--force`, and 17 MiB were lost that the stopped donor still had. Such a host now counts every copy as sole.

## The soak's two allowances

**A reservation after a free.** The 96 pages were no bound, since each page of a block can bring neighbours that are filled ahead. The recorder now asks
`mincore` what it is about to give up. The reservation less exactly that is due, and whatever comes back is due again at once.
We took that to be strict, but frees add up between samples: an independent checker found it allowing up to 1,000 pages, and, through a slip, never switched on.
So the excuse is now the smaller of that count and the old 96.

**A refused fork on unequal donors.** The fleet has its first sizes again. With the largest donor down and the fourth draining, the smallest takes every second copy:
about 50 extents, where its ceiling is 14. Refusing is right, since promise 5 needs the room. Seven other stagings refused nothing.
So the test reads the donors' stores every 10 ms, and `room.py` excuses a refusal only if no placement of the parent's copies fits under the ceiling.

Its first form failed three stagings of four. Forks were refused just after a donor had returned: a host does not ask one that is down afresh, and
hears it a second or so later. The check allows 2 s for that, and the guarantees now say so.
