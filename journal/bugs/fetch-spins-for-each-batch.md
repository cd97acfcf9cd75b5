# `farfence_fetch` spun for every 64 addresses

**Found by** a model that tested 0.6.0.

**How it showed.** With the daemon paused, a call with 12,800 addresses spun for 57 ms.

**Cause.** Each batch had a bound of its own.

**Fix.** After a batch that does not come in time, the rest are only asked for. While pages do come, a long call still waits for them all.

**Test.** `test_a_fetch_stops_spinning_once_pages_fail_to_come`, in `tests/system/test_library.py`.
