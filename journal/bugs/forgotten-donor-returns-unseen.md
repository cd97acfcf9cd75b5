# A forgotten donor took room where no command could see it

**Found by:** A model, testing the unchanged programs.

**How it showed.** Status offered 248 MiB and the host granted 160. `forget` knew no such donor.

**Cause.** A donor that had missed `forget` told the host of it again. The host kept room for it, but left donors that it had never heard out of its status.

**Fix.** The host lists those apart. Status shows the donor as down, and `forget` with its address removes it.

**Cost.** The operator must still repeat `forget`, as its message says.

**Tests.** `test_a_donor_that_a_host_knows_only_by_hearsay_can_be_forgotten`, in `tests/faults/reports/test_forgetting.py`.
