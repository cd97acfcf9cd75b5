# An upgrade without a stop is from the release before only

## The problem

0.6.0 promised that any two releases from then on would work together. One release later that kept a second cipher for pages, a second lock on the host's directories, fallbacks in four commands,
and the parting of extents that 0.6.0 had shared at a `fork`. The last reached into the fault path, write-back, grants and the search for room, which speed work has to change.
Its tests needed a build of 0.6.0, so `make test` skipped them all. It also had [an open bug](bugs/upgraded-pool-outgrows-the-fleet.md) that could leave any run's pages with one copy.

## The choice

That code is gone, and what needed it is refused. The hard part was to tell what is too old, since 0.6.1 takes over from 0.6.0 and rewrites its records.

| What | How it is known | Why that is enough |
|---|---|---|
| A process with shared extents, or the old cipher | Its record lacks the feature of synthetic nonces | A child inherits its parent's cipher, and 0.6.0 refuses a record with that feature. So only such a record can have a shared extent |
| A state that 0.6.0 uses, or used last | Its `release` | 0.6.1 set no feature in the host's record. This also stands in for the old lock |
| The library of 0.6.0 | It announces no feature | |
| A later state or run, to 0.6.0 | Both now need that feature | 0.6.0 already refuses needs that it does not know |

## What was rejected

- **Refusing a takeover for a process that only has the old library,** and was first paged by 0.6.1. Its release is in its channel, which it can write. So any user could have kept the daemon from restarting.
  It needs no code: its one retired call is answered `unknown`, and it never looked at that answer.
- **Refusing every greeting of that library.** A small process greets the daemon only once it has grown, perhaps days after the upgrade, and a refusal would end it. So it is served in a run that is older than this release.
- **Deleting the donor's read-only copies.** Stores must open whole, and a host of 0.6.1 may still ask a later donor to part them.
- **Reusing the retired call and fields.** 0.6.1 would take them for what they were.

A run can outlive all the processes that 0.6.0 paged, and nothing in its record then tells its age. So [one small bug](bugs/upgraded-run-forgets-its-own-room.md) stays open.

## How it was checked

`tests/faults/upgrades/test_too_early.py` writes what 0.6.0 would have left, so it always runs. Once, real builds were used too. A pool that forked under 0.6.0 was refused at once, and again after 0.6.1 had taken it over.
It then went on under 0.6.1 with the new donors, lost one of them, and read and rewrote all its pages. The daemon and the launcher of 0.6.0 were refused by the new state and daemon.
