# One headroom for each run

## The problem

Pins, locks and copies after `fork` each had a bound of their own, and none of them asked the cgroup. Six known bugs came of that: programs were killed by the kernel or by the daemon, or crawled.

## What was chosen

Each run has one amount beyond its quota. Its overdraft, its locks, what its forks may leave unpaid, and its children's frames beyond the limit are all measured against that.
Each cgroup has one counter of the memory that it was last seen to have free. Every page that comes without a frame takes from it: an overdraft, or a parent's copy. The next look at the cgroup, at most 50 ms later when it is nearly full, sets it afresh.
So nobody has to work out which pages are still shared.

| Option | Verdict |
|---|---|
| Set a stated headroom aside, as a reservation is | Not built. A snapshot needs its whole heap for some seconds. If that were never lent, the store might as well be local |
| **Admit it as a reservation is, and lend it until it is needed** | Kept. It comes at the link's pace, which a snapshot can afford |
| Bound pins by the run's part of its cgroup | [Tried earlier](bugs/pinner-gets-a-reserved-neighbour-killed.md), and it killed a service in a half-empty cgroup |
| Protect every parent's pages, so that no `fork` need wait | Not built. It would close `parent-rewrites-outgrow-the-overdraft`, but every service that starts a helper would pay a fault for each dirty page |
| **Protect them only if the cgroup could not hold them twice** | Kept. There the alternative is a kill |
| Make `fork` wait until the child has given up what does not fit | Not built. It stalls a service for seconds, though most write far more slowly than the link |
| Drop the guesses about launchers and pins, now that users can say | Not done, since 0.5.0's manual promises both |

The uses are bounded one by one, and not as a sum. A child that had taken all the headroom would otherwise leave its parent none for a stalled read.
