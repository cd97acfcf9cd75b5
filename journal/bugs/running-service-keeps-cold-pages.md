# A running service that uses few of its pages keeps them all (open)

**Found by** a model, testing [the fix for quiet services](idleness-is-misjudged.md), which caused it.

**How it shows.** A service with no reservation used 1 MiB, and kept 229 of a cache of 256. After 330 s a job had 16 MiB, against 244 on 0.6.0. In one trial that ended after 720 s.

**Cause,** read from the code. Hardly any of its probes return, so `Gauge` cannot tell it from a quiet service that uses all its pages. That takes about eleven minutes, and each page that returns starts the wait again, so it may never end.

**Tried, and taken out** (commit 0c27b32b). A probe that came straight back told how often its page was touched. The others counted as cold once a thousandth of those touches would have found five of them.
Beside a busy service with 1 to 8 MiB hot, a job then had three eighths of the cache after 29 to 70 s, in six runs.
But that rate never faded. Another model let a quiet service loop over 4 MiB for a few seconds, and in 7 of 11 runs it then fell from 108 MiB to 62-88, against none of 6 without the change. A rate that fades would need fresh probes of the hot pages.

**Not built.** Processor time would tell a busy service sooner, but a quiet one that polls or runs timers would lose its pages again. More probes would too, but each stays out until it is touched, so a quiet service would miss over 1% for hours.

A busy service with [a goal](../goals.md) gives such pages up in seconds. A quiet one does so slowly, and one with no goal does not.

The fix for quiet services stays, since the old bug cost services pages that they use, and this one costs jobs time.

**Test,** expected to fail: `test_a_service_that_uses_few_of_its_pages_leaves_the_rest_to_a_job` in `tests/faults/cache/test_fair_shares.py`.
