# A large writer's snapshot gets healthy donors called faulty (open)

**Found by** a model, in 0.6.0.

**How it shows.** A service of 480 MiB or more writes at random and forks, on nine donors. Within a few forks, status shows `DONOR_AILING` with `SINGLE_COPY` or `THIRD_COPY_MISSING`. No value was wrong.

**Cause,** read from the code and not confirmed. After a fork, a donor copies 4 MiB for the first write to each extent. `Copier::defer` queues or drops writes meanwhile, but the donor does not say that it is busy. So `Trials::judge_work` takes them for lost. Its guard needs most donors to lose work, and with groups only two or three have any.

**Test,** expected to fail: `test_the_snapshots_of_a_large_writer_leave_its_donors_in_good_standing` in `tests/faults/calls/test_stalls_in_long_calls.py`.
