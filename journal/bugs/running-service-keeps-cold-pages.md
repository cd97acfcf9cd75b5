# A running service that uses few of its pages keeps them all (partly open)

**Found by** a model, testing [the fix for quiet services](idleness-is-misjudged.md), which caused it.

**How it shows.** A service with no reservation used 1 MiB, and kept 229 of a cache of 256. After 330 s a job had 16 MiB, against 244 on 0.6.0. In one trial that ended after 720 s.

**Cause.** Hardly any of its probes return, so `Gauge` cannot tell it from a quiet service that uses all its pages. That takes about eleven minutes, and each page that returned started the wait again, even a hot one.

**Fix.** A probe that comes straight back now shortens the wait. Its age tells how often that page is touched. The others count as cold once a thousandth of those touches would have found five of them, which is the share below which the controller calls frames unused.
A probe that comes back late still starts the wait again.

With 200,000 touches a second at most, a job had three eighths of the cache after:

| Cache | Service | Hot | Two runs |
|---|---|---|---|
| 256 MiB | 229 MiB | 1 MiB | 29 and 36 s |
| 256 MiB | 229 MiB | 4 MiB | 30 and 37 s |
| 1 GiB | 900 MiB | 8 MiB | 59 and 70 s |

The first try counted such probes only once 32 others were unanswered. In the simulator the only hot probe came back before that, and was wasted.

**Not built.** Processor time would tell a busy service sooner, but a quiet one that polls or runs timers would lose its pages again. More probes would too, but each stays out until it is touched, so a quiet service would miss over 1% for hours.

**Cost.** A service that makes under a thousandth of its touches outside a small hot set can lose those other pages to a job, as in 0.6.0.

**Still open.** A service with few touches still takes minutes, and up to eleven if no probe finds a hot page. Only one page in 128 is probed, so that is likely if under 512 KiB are hot. Each miss on a cold page starts the wait again.

**Tests.** `LedgerTest.BusyServiceLeavesItsColdPagesToAJob`, in simulated time. The expected failure is `test_a_service_that_uses_few_of_its_pages_leaves_the_rest_to_a_job` in `tests/faults/cache/test_fair_shares.py`.
