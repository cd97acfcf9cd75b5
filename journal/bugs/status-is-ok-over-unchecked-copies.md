# Status was ok over copies that nobody had checked

**Found by:** A model, testing the unchanged programs.

**How it showed.** A donor restarted on a damaged store. Status said ok, with nothing single, and the loss of its partner then lost pages.

**Cause.** A copy counted as soon as its labels matched, and `unchecked_bytes` raised no problem.

**Fix.** `single_copy_bytes` and `missing_third_bytes` count only checked copies, and `COPIES_UNCHECKED` is a warning. Reads, writes and repair still use a copy once its labels match.

**Cost.** Status warns for as long as the checks take after each restart, and the alerts on single copies count that time.

**Tests.** `test_a_restarted_donors_copies_count_only_once_they_are_checked`, in `tests/faults/reports/test_verdicts.py`.
