# A program that was stopped in `fork` lost its child's pages

**Found** by a model, testing 0.4.0. Donors were rebooted in turn while status showed two copies, and the child later got `SIGBUS` on up to 96% of its pages.

**Cause.** Nothing looked at the clones of a frozen fork. A child that had not adopted its partition heard of no change in the fleet, and was not in status.

**Fix.** A fork that has been frozen for a second is called off once a clone is unsafe or its donor drains. The process forks again when it runs.
Until then status counts its clones.
A child is repaired and counted from the start of its partition. The second spares ordinary forks from being repeated at every hiccup of a donor.

**Cost.** Such a fork is made twice.

**Tests.** `tests/faults/calls/test_stopped_forks.py`, which holds the parent or the child with `ptrace`.

**A first try** left the clones out of status during that second. Two reboots 0.3 s apart then still lost pages, in three of seven runs of the test.
