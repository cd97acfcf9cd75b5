# A run is admitted once

**Problem.** A run's terms lived in its processes' records, and in the environment. Each `exec` and each restart sent them through the rules for newcomers. Fourteen bugs came from that, and three of them kept the daemon from starting.

**Decision.** `Admission` judges, at a run's opening and at `set`. `Runs` keeps the runs and their records, and judges nothing. A restart and an attach use only the second.

## The record

A run has a directory in `state-dir`. One file has its terms, and each process that holds it through `exec` has an empty file.

- The terms are one write within a page, which a kill cannot tear. The file stays open, so a shortage cannot fail a `set` that has taken effect. That costs a descriptor for each run.
- Holders are files, not a list, so a birth costs the same in a run of thousands.
- Directories are numbered, not named by the token, since the token is a secret and `state-dir` may be listable.
- A record is removed by a tick, and only once the daemon serves. A destructor was the first idea, but a daemon that fails to start destroys its runs too.

## Settings that no longer fit

An operator can restart with a smaller cache, or a new configured reservation. To refuse that start would make every program wait, and `--check-config` cannot prevent it, since runs start after the check.
So the daemon starts. Holders of configured reservations go first, then the others by age, then vacant configured ones. What does not fit is *owed*: no newcomer can take it, and it is gathered when room appears.

A lowered `user-reserve-limit` binds only later admissions.

## Who has a configured reservation

The oldest run of the name has it. "Until it ends" was not enough, because a forgotten child keeps a run open for good. "Until its first process ends" was too much, because services detach.
So a run gives it up to a namesake once its first process has ended and the rest hold less than would make an owner. A detached service that was still that small could lose it to a namesake, until [the rule was refined](lasting-terms.md#which-namesake).

The escrow moves with it, so no neighbour is asked for frames. The reservation passes at once to a newcomer, and otherwise within the controller's tick of 50 ms.

## What remains

- A `set` that changes both the reservation and the limit applies the limit while it waits, and takes it back if it fails.
- A run ends if no process of it is attached or holds it. A child of `posix_spawn` whose parent ends first is admitted anew, on [the run's last terms](bugs/late-child-loses-set-terms.md).
