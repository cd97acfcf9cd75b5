# A service's overdraft ignored its cgroup

**Found by:** a model, whose test of a helper in a cgroup of 32 MiB failed once on a machine at a load of 100.

**How it showed.** The kernel killed the helper, which held about 4 MiB more than its room. It did not repeat, so both causes below are read from the code.

**Causes.** While write-backs stall, a service may overdraw the cache's free frames, and nothing asked whether its cgroup had any. And a survey of the cgroups that fell between a process's greeting and its enrolment
forgot its room for a second.

**Fix.** Such an overdraft stays within the room, and a survey keeps the rooms of those that have just arrived.

**Cost.** A service that fills its cgroup waits up to half a second for stalled write-backs, as on a full cache. After that it still overdraws.

**Test.** `AnOverdraftWithinTheCacheStaysWithinTheCgroup`, in `tests/cache_sim/ledger_test.cpp`. The survey's race has none.
