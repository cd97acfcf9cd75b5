# Status counted a page that its donor had dropped

**Found by:** A model, testing the unchanged programs.

**How it showed.** With 24 donors, one status showed a donor's damaged page, and yet nothing single. The loss of its partner lost the page.

**Cause.** For a status, a host heard [only eight donors afresh](../status-cost.md).

**Fix.** Status, the metrics and `doctor` have every donor heard. Comparing generations would have kept the sample, but would have shown no cut path, and not worked with nodes of 0.6.0. The second round of questions is gone.

**Cost.** A status costs a heartbeat for each host and donor: 12,000 for 300 and 40, instead of 2,400.

**Tests.** `test_a_page_that_its_donor_has_dropped_counts_in_no_later_status`, in `tests/faults/reports/test_verdicts.py`.
