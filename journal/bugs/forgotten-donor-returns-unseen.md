# A forgotten donor took room where no command could see it (partly open)

**Found by:** A model, testing the unchanged programs.

**How it showed.** Status offered 248 MiB and the host granted 160. `forget` knew no such donor.

**Cause.** A donor that had missed `forget` told the host of it again. The host kept room for it, but left donors that it had never heard out of its status.

**Fix.** The host lists those apart. Status shows the donor as down, and `forget` with its address removes it.

A daemon that has been told to forget a donor also ignores hearsay of that store. It calls the address once a second, and takes the donor back only if it answers.

**Still open.** A daemon that starts later knows nothing of the command, so the operator must still repeat it, as its message says. The list of members cannot stand in, because it marks the old address of a twin as forgotten too, and no loss may be declared without that one.

**Tests.** `test_a_donor_that_a_host_knows_only_by_hearsay_can_be_forgotten` and `test_a_forgotten_donor_comes_back_only_by_answering`, in `tests/faults/reports/test_forgetting.py`.
`test_a_host_daemon_that_starts_later_keeps_no_room_for_a_forgotten_donor`, in `tests/faults/reports/test_members.py`, is expected to fail.
