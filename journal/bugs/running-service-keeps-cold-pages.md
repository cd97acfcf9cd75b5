# A running service that uses few of its pages keeps them all (open)

**Found by** a model, testing [the fix for quiet services](idleness-is-misjudged.md), which caused it.

**How it shows.** A service with no reservation used 1 MiB, and kept 229 of a cache of 256. After 330 s a job had 16 MiB, against 244 on 0.6.0. In one trial that ended after 720 s.

**Cause,** read from the code. Hardly any of its probes return, so `Gauge` cannot tell it from a quiet service that uses all its pages. That takes about eleven minutes, and each page that returns starts the wait again, so it may never end.

The fix for quiet services stays, since the old bug cost services pages that they use, and this one costs jobs time.

**Test,** expected to fail: `test_a_service_that_uses_few_of_its_pages_leaves_the_rest_to_a_job` in `tests/faults/cache/test_fair_shares.py`.
