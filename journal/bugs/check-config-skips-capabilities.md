# `--check-config` passed where a start failed

**Found** by a model, testing 0.4.0. Without `CAP_SYS_ADMIN` or `CAP_SYS_PTRACE`, the host's check and `doctor` passed. The donor's check left out the store's format,
room for its tables, and the memory lock beside swap.

**Cause.** Those checks were made by the daemons themselves, after the point at which a check returns.

**Fix.** They are in `prepare_start`, which a start and a check share, and `doctor` tries the kernel out too. The lock is tried on an empty mapping of the store's size.

**Cost.** `doctor` now fails for a user who can open `/dev/userfaultfd` but could not start a host.

**Tests.** `tests/system/test_start_checks.py`, and `TheCheckRefusesAStoreOfALaterFormat`. The refusal beside swap has no test, since swap is machine-wide.
