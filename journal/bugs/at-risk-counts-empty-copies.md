# `at-risk` took an empty copy for a survivor

**Found by:** A model, testing the unchanged programs.

**How it showed.** With both of a run's donors down, it named no run. When they rebooted, the program died.

**Cause.** With no source, repair still grants empty copies. Once no copy was known to be complete, every copy counted. By reading, children that were still in `fork` were left out too.

**Fix.** A host counts its extents by the donors whose copies are complete and checked, and one function judges those counts for `at-risk` and status. A host that cannot hear its donors afresh says so.

**Cost.** Until the checks after a restart have ended, it names runs that would probably survive. It fails while a host of 0.6.0 repairs or checks.

**Tests.** `test_an_empty_copy_saves_no_run`, in `tests/faults/reports/test_verdicts.py`. No test holds a child in `fork` meanwhile.
