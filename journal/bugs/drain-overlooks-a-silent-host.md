# A drain was accepted although a silent host needed the donor

**Found by:** A model, testing the unchanged programs.

**How it showed.** While a host's daemon restarted, one of three donors was drained. The host's run of three copies was then refused memory, and the drain never ended.

**Cause.** A silent host's memory was estimated from its copies, as if it wanted two of each.

**Fix.** A drain or a shrinking is refused while a host is [unknown](../unknown-nodes.md), and taken back if one is at the second look.

**Cost.** A dead host must be forgotten, and ended boots freed, before a drain begins.

**Tests.** `test_no_drain_begins_while_a_host_with_three_copies_is_silent`, in `tests/faults/reports/test_verdicts.py`.
