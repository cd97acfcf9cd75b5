# The quota controller

The plan came from [allocation-research.md](allocation-research.md): floors, then weighted log slowdown, with
smoothing and hysteresis. This entry records what the shipped code needed beyond it. Each case is written once and
runs on the simulator (`tests/cache_sim`) or on real processes; several faults showed only on the second.

## A quota is an entitlement, not an assignment

The controller runs four times a second, and a program that starts cannot wait for it. So the ledger replans at
once whenever demand rises, in tiers: windows, quotas, pages that may be reused, memory being filled, scans. The
controller sets only the second tier, and what a run does not use of its quota falls through to the others. That
also settled a conflict between two goals. An idle process gives up its quota, yet its pages outrank a scan's, so
a service that is quiet at night still has them in the morning.

## Floors by marginal value

The study's floor was the least quota within 0.5% of the slowdown at the fair share. Beside a hog that left one
service at 2.38% misses against 2.20% under an equal split: the tolerance let its neighbours shave it, while the
hog kept frames that saved 8% of its misses. A floor now covers every frame of the fair share that is worth 2% of
speed and 15% of misses, at the rate for a whole share. A service on a slope gets exactly its share and the hog
gets its window. Over three seeds the services then missed 13-32% less than under an equal split.

## Damping

With no damping, the busiest of 48 real processes reversed 91 times in a minute of steady load. Smoothing and
hysteresis cannot bound reversals when working sets really do swing, since the evidence for each move is genuine.
So a run that has turned round is held for a minute, unless its floor is at stake.

Holds froze early mistakes too. The first service to report a curve took all of a hog's frames, and a larger one
stayed at its fair share for good (3.77% misses, against 2.53% afterwards). Moves in a run's first 60 epochs are
now forgotten.

## Thread counts

Slowdown needs running time, and so the number of busy threads, which the daemon does not know: `/proc` counts
idle ones too. We take one thread, or as many as would keep the process running for a quarter of its stall time.
That overrates a many-threaded service whose threads each stall a little, but bounds what a hog can claim. The
time for a miss is one figure for the host, so that nobody gains by making their own misses slow. On an overloaded
machine that figure is large, every floor binds, and the split moves towards an equal one.

## What real processes showed

- A real scan has 50-150 stray misses a second from starting its streams. They gave it a curve, a floor, and at
  first 100 MiB of a 256 MiB cache. One miss in 64 streamed pages is now discounted, and a scan with no other
  pages is pinned to its window.
- Scans were counted in the fair share, so beside three of them two services had floors of a fifth of the cache.
  One then outbid the other (140 MiB against 103), which lost 1.2 points after 25 s. With scans left out, the loss
  was 0.4 and 0.6 on the two seeds that had lost 1.2 and 1.9, though the machine was overloaded and such figures are rough.
  This and the tier for memory being filled came last. Of the figures in the manual, `scans`, the second real
  `swinging` and `splits` runs, and the simulated `splits` and `curves` were taken after them; the rest at or just
  before `05b2315`.
- A child of `fork` claimed half of its parent's reservation for inherited pages that it never touched. Its
  claim now follows the pages that it faults in. Counting its requests for frames would not do, because a
  shrinking partition asks all the time.

## Not solved

A cliff is seen only after a whole pass over it. At full size a scattered loop over 8 GiB takes four minutes a
pass, and has no floor until then. Frames were still changing hands nine minutes into that simulation.
