# A donor's trial for a hidden memory limit can get something killed (partly open)

**Found by** a model, in the fix for [limits that a donor cannot see](donor-misses-a-limit.md).

**How it showed.** A donor could not see its cgroup of 400 MiB, and had rightly stopped growing. A neighbour there kept mapping 6 MiB. A minute later the kernel killed the serving donor, though 70 MiB were free.

**Cause.** A trial that fails has filled the cgroup to within 2 MiB. A small page that anybody wants just then gets a process killed. The donor repeated the trial every minute.

**Fix.** A trial that has failed is not repeated until the donor restarts. So a donor whose hidden limit was raised must be restarted to grow.

**What is left.** The one failing trial of each start has the same risk. Without a trial the donor is always killed, as in 0.6.0.

**Test,** expected to fail for what is left: `test_its_trial_for_a_hidden_limit_gets_nobody_killed` in `tests/faults/donors/test_memory_limits.py`. No test waits out the minute.
