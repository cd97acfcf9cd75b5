# A run keeps what it was granted

In 0.6.0 a run's record held its options, and each daemon worked the rest out again. A configured reservation overwrote the run's own figures. So a restart or `set-host` could change a run's way to commit, its class, its reservation and its room, all in silence.

## The record

The record now holds what was granted, with the host's defaults filled in. Beside that it holds what the run asked for, wherever a configured reservation has made it do with less. When that reservation goes, the difference is judged as a `farfence set`.

A name that has had a configured reservation makes its run a service for good. A class that comes from `--reserve` still follows `farfence set --reserve`, since that is the operator's word about this very run.

We thought of refusing a `set-host` that leaves a run with less than it asked for. But a run may ask for anything while a configured reservation stands in, so any user could block the operator. It is told instead.

## Room

| Option | Why not |
|---|---|
| The configured room takes the oldest run's over, as before | It loses the run's own figures and copies, and leaves namesakes out |
| Own and configured room add up | Moving 100 GiB into the configuration would need 200 |
| **Each run's own room counts as a part of the configured one** | Chosen. The donors keep the larger of the two, and nothing changes hands when either goes |

## Which namesake

A detached service that is still small looks like a child that an ended service has left behind. The first must keep a configured reservation, and the second must yield. Only size tells them apart, so the choice is made again as they grow.
Committed memory counts beside cached pages, since neighbours can keep a run without a reservation from holding any.

Our first rule always gave it back to an older run that had grown. The seeded test then failed for 38 of 400 seeds: a younger run that had been admitted with `--reserve` was left with nothing. Such a run now keeps it.

## The test

`admission_test.cpp` takes random steps on the real `Runs`, `Admission`, ledger, records and ties: starts, `set`, `set-host`, claims on room, detaching, ends, and restarts under other settings. After each it compares every run with what its user was told,
and recounts the room and the users' totals. Processes and donors are simulated, and no page is cached.
