# In a guest that was short of cores, the daemon was killed as hung

**Found** by a model, twice in one soak in an emulated guest. The successor took over, so it cost only time.

**Cause.** The supervisor excused only a thread that was ready to run and got under 1% of a core. A guest does not see that one of its cores has been taken away, so a thread that waits for that core need not look so.
To show it, one of an idle guest's three cores was stopped from outside for 3.5 s, 18 times. 0.7.0 killed its daemon once in each of two such runs; after that it has twice the patience. Which thread waited was not traced.

**Fix.** While the daemon is silent, a thread of the supervisor moves to each core that the daemon may use. Time in which it has not come back is excused. The same two runs then had no kill, which is little evidence by itself.
Two changes came by reading. A thread that gets a part of a core is excused for the rest. The threads of `keep-cores-awake`, which always want a core, excuse nothing.

**Cost.** A real hang is found later on a host whose cores are overloaded, or on which a real-time thread holds one of the daemon's cores, by 30 s at most.

**Test.** `test_silence_is_no_hang_while_one_of_the_daemons_cores_is_away` in `tests/faults/hosts/test_supervision.py`, in which a real-time thread stands for the hypervisor, and `OneThatGetsATenthOfACoreHasTenTimesAsLong`.
The threads of `keep-cores-awake` have no test.
