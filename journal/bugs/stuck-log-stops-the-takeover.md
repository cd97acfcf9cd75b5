# A stuck log stopped every takeover that had something to say

**Found** by a model. Once `set-host` had been used, programs waited for as long as the log was a full pipe.

**Cause.** The checks of a start write their complaints directly, before the thread that writes the log exists.

**Fix.** In a host, a thread on the side writes each complaint, and is given up once it has waited 100 ms. That covers a first start too. A successor also starts the log's thread before its checks.

**Cost.** While the log is stuck, each complaint delays a takeover by 100 ms, and may be lost.

**Test.** `test_a_stuck_log_holds_up_no_takeover_that_has_something_to_say` in `tests/faults/hosts/test_supervision.py`.
