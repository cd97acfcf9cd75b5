# A request that donors will refuse gets a neighbour refused (open)

**Found by** a model that tested [the fix of commit limits](forks-at-once-pass-a-limit.md). 0.7.0 has it too.

**How it shows.** One run asked again and again for 960 MiB, which fitted a `user-commit-limit` of 1 GiB, but never the donors. Of another run's requests for 64 MiB, 97% were refused for that limit. No data is lost.

**Cause.** `Charge::expect` counts a request until the donors have answered, so that two cannot both take the last of a limit. The neighbour's refusal is final.

**Left to try.** Count pending requests apart, and let one that fails only for their sake wait for their verdicts, as it waits for processes that have ended.

**Test.** `test_a_request_that_donors_refuse_gets_no_neighbour_refused` in `tests/system/test_refusals.py`, which is expected to fail.
