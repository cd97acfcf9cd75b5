# A run that writes as fast as its link allows never gives up cache

**Found by** a model, in 0.6.0.

**How it shows.** 30 s after `set --limit 32M`, a job that writes at random still had 200 MiB. A service that does the same kept the whole cache from a second one, and `CACHE_HELD` asked the operator to continue it.

**Cause,** in 0.6.0. `Eviction::follow_quota` lowers the allowance only to what the process holds and 32 frames more. Its own waiting faults take each frame that comes free. `is_stopped` means only that no frame has come back for a second.

**Fix.** While a process is over its quota, each page that comes in, even from its outbox, costs it three more frames. So it gets back a quarter of what it frees, whatever its class.
A process whose pages cannot leave pays nothing. The first try gave back half. That worked, but took about 8 s for 30 MiB on a link of 400 Mbit/s, against 3.5 s now.

**Cost.** Until it has come down, a process misses at a quarter of the pace of its write-back, and one fault may wait for 64 pages to leave.

**Tests.** `test_a_job_that_writes_as_fast_as_its_link_allows_comes_down_to_a_new_limit` and `test_a_service_that_writes_as_fast_as_its_link_allows_makes_room_for_another`, in `tests/faults/cache/test_fair_shares.py`.
The second first allowed 8 s, and failed in CI. Its newcomer took 6-9 s in 24 runs, so it now allows 30.
One traced run showed why. The writer had made room after 2.4 s. The rest is the newcomer's one thread, which fetches its pages back by random reads, at about 1,000 faults a second on busy cores.
