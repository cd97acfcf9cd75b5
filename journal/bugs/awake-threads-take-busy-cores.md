# `keep-cores-awake` takes cores from busy programs (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** With the shipped units' weights, its threads took 0.28-0.66 of four cores. Four busy threads got 0.67-0.91, against 1.20-1.43 without the setting.

**Cause,** confirmed by putting all in one cgroup, where they took 0.02 at most. `SCHED_IDLE` ranks a thread only within its cgroup. Towards others it has a part of the daemon's `CPUWeight=1000`.

**Lead.** No fix has been tried. Give those threads an idle cgroup, or rest them while cores are busy.

**Test.** `test_they_yield_to_busy_programs_of_another_unit`, in `tests/faults/hosts/test_awake_cores.py`, is expected to fail. Its own cgroups stand for the units.
