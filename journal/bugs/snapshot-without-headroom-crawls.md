# A snapshot without `--headroom` is very slow (open)

**Found by** a model, in 0.6.0.

**How it shows.** Redis's `BGSAVE` took 7.8 times as long as natively, and [one was unfinished after 50 s](../new-user-trial.md).

**Cause,** known from [the design](../headroom.md). The child has only unreserved cache, and must fetch most of the heap. There is no test, since no test judges a speed.
