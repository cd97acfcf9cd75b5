# Freed cache goes to an unused reservation before a running service

**Found by** a model, in 0.6.0.

**How it shows.** A host restarts with 72 MiB for three reservations of 48, of which one has no run. When the older run ends, the other stays at 20 MiB. One more restart makes it whole.

**Cause.** `Ledger::tick` gathers what is owed in the order of `runs_`, where configured reservations come first. Only `Ledger::reopen` puts the vacant ones last.

**Fix.** One function hands out what is owed, in the manual's order, for a start, a tick and `set-host` alike.

**Test.** `test_cache_that_comes_free_goes_to_a_running_service_before_an_unused_reservation` in `tests/faults/cache/test_lasting_terms.py`.
