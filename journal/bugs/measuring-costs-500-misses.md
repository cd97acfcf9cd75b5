# Measuring cost a service 500 misses in one second

**Found by:** A model, testing 0.4.0.

**How it showed.** When a neighbour filled the cache, a service that fitted its quota took 371-520 misses in a second. The manual allows 100.

**Cause.** The trial that tells a scan from a service evicts 512 pages at once, and the first 64 probes came at once too. Both were outside the rate limit.

**Fix.** Probes never exceed the rate, and a trial is charged to it as 24. Once that many of its pages have missed, the rest are fetched unasked. The worst second had 108, since a probe may return in a later second than it left. Pacing the trial was not tried: a scan would meet too few pages in a row to be seen as one.

**Test.** `MeasuringCostsAboutAHundredMissesInAnySecond`, in `tests/cache_sim/ledger_test.cpp`, which had 566 before.
