# By default, one user can reserve the whole cache (open)

**Found by:** A model, testing 0.4.0.

**How it showed.** One user reserved 240 of 256 MiB and took the donors' room. Another could then neither reserve nor allocate.

**Cause.** `user-reserve-limit` and `user-commit-limit` are off by default.

**Still open.** No default can fix it. Neither a reservation nor committed memory may be taken back, so a default would have to refuse the first user before a second exists. That would refuse a host's only user what works today.

**Test.** `test_by_default_one_user_leaves_another_something_to_reserve`, in `tests/faults/cache/test_kept_reservations.py`.
