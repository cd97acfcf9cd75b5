# A `set` that took over 30 s reported a failure, and then took effect

**Found by:** A model, while it fixed the admission of runs.

**How it showed.** On a link of 100 Mbit/s, `set --reserve 232M` ended with "it did not finish the command". The host went on, and granted it.

**Cause.** The operator's client gave every command 30 s, however often the host said that it was working.

**Fix.** `set` waits for as long as the host says so. The host itself gives up after 2 s without a frame.

**Test.** `test_a_set_that_takes_over_half_a_minute_reports_its_outcome`, in `tests/faults/cache/test_run_terms.py`.
