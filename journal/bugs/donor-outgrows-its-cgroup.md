# A donor needs more memory than its start asks for (open)

**Found by** a model, in 0.6.0.

**How it shows.** Donors have cgroups of their size, 1.3% and 34 MiB. When 48 programs each fork and go on writing, one donor or both are killed. So is one within half a minute if a frame in a thousand is lost.

**Cause,** read from the code and not confirmed. `kDaemonBytes` allows 32 MiB. But `Copier::defer` holds up to 64 MiB of writes to clones, and `Reassembly` up to 32 MiB of incomplete requests, which never expire.

**Tests,** expected to fail:

- `test_it_stays_within_its_cgroup_while_programs_fork_and_write` in `tests/faults/donors/test_memory_limits.py`
- `test_it_stays_within_its_cgroup_on_a_lossy_link` in `tests/faults/donors/test_memory_limits.py`
