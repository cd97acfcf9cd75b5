# A donor needs more memory than its start asks for

**Found by** a model, in 0.6.0.

**How it showed.** Donors have cgroups of their size, 1.3% and 34 MiB. When 48 programs each fork and go on writing, one donor or both are killed. So is one within half a minute if a frame in a thousand is lost.

**Cause.** `kDaemonBytes` allows 32 MiB. But `Copier::defer` holds up to 64 MiB of writes to clones, and `Reassembly` up to 32 MiB of incomplete requests, which never expire.

**Fix.** Writes to clones may take 1/128 of what the donor lends, from 8 to 64 MiB. A request that has had no piece for 100 ms gives its buffer to the next, which also helps hosts. A start asks for a further 1/64 of the store, up to 1 GiB, for queues and sockets, and 0.1% more for the catalog. A donor that is short of memory leaves as much of its cgroup free.

**Cost.** A cgroup that was cut to the old figure must grow. On a donor under 8 GiB, more writes are sent again after many forks at once.

**What is left.** The figure is not the sum of every queue's bound. A small donor that hundreds of hosts flood could still fill its sockets, and its queues of syncs and audits, beyond it. That was not tried, and nothing was measured at 2 TiB.

**Tests.**

- `test_it_stays_within_its_cgroup_while_programs_fork_and_write` in `tests/faults/donors/test_memory_limits.py`
- `test_it_stays_within_its_cgroup_on_a_lossy_link` in `tests/faults/donors/test_memory_limits.py`
