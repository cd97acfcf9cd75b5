# Two `set`s at once both said "Changed", and neither held

**Found by:** A model, testing 0.4.0.

**How it showed.** `set --reserve` and `set --limit` overlapped. The run had the limit and no reservation, and the reverse after a restart.

**Cause.** Each started from the last applied terms, and nothing ordered them.

**Fix.** A run has a lock, held from reading its terms until the new ones are recorded.

**Test.** `test_two_sets_at_once_both_hold`, in `tests/faults/cache/test_run_terms.py`.
