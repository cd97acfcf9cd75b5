# A donor in a restart loop was never replaced

**Found** by a model, in the simulator. On real processes, a donor that restarted every 2 s behind a link of 2 ms left a program of 4 GiB short of two copies for the whole minute that was watched.

**Cause.** Each start called for an audit of all its copies, which took longer than it lived. It was silent too briefly for [its absences](half-dead-donor-is-never-replaced.md) to add up.

**Fix.** A donor is ailing from its fourth start without all the host's extents being safe in between, so its copies move off. One whose audits do end is left alone: it shows its pages each time.

**Cost.** Four quick restarts, while any repair is under way, start some needless copying. Once the donor has run for twice its last life, balancing fills it again.

**Test.** `test_a_donor_that_restarts_before_its_audit_can_end_is_replaced` in `tests/faults/repair/test_progress.py`.
