# A large writer's snapshot gets healthy donors called faulty (partly open)

**Found by** a model, in 0.6.0.

**How it shows.** A service of 480 MiB or more writes at random and forks, on nine donors. Within a few forks, status shows `DONOR_AILING` with `SINGLE_COPY` or `THIRD_COPY_MISSING`. No value was wrong.

**Cause.** After a fork, a donor copies 4 MiB for the first write to each extent. `Copier::defer` queues or drops writes meanwhile, but the donor does not say that it is busy. So `Trials::judge_work` takes them for lost. Its guard needs most donors to lose work, and with groups only two or three have any.

**Fix.** The donor answers each such write at once, with `working`. The host counts no timeout against that donor, and repeats the write after 100 ms instead of 20.
Setting `busy` in heartbeats was weighed. Among 300 hosts some process is always forking, so that would have excused a donor that really loses writes.
Both ends must have the fix. A host of 0.6.0 ignores the answer.

**Tests.** `AWriteThatItsDonorsPutOffIsSeldomRepeatedAndCountsAgainstNeither` in `src/host/paging/partition_test.cpp`, and `test_the_snapshots_of_a_large_writer_leave_its_donors_in_good_standing` in `tests/faults/calls/test_stalls_in_long_calls.py`.

**Still open.** With the fix at both ends, no donor was called late in five runs of 40 or more forks. It still happens if the host or the donor is of 0.6.0. Donors that lack cores were not tried again.
