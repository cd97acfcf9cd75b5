# One account for each memory cgroup

## The problem

Models that tested 0.6.0 found about fifteen ways to have a cgroup kill a program or drop a reservation. Most had one cause. The daemon looked at a cgroup up to 20 times a second, and gave each run a quota.
But reservations, outboxes, children's frames and parents' copies were each judged against another sum, and most took nothing from it. [So memory was promised twice](bugs/cgroups-room-is-promised-twice.md).

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Look more often | Zeros are filled at gigabytes a second, and two grants between looks still count on the same memory |
| Exact books, as the cache has | The daemon sees neither local memory nor which pages relatives still share, so the books would drift |
| **An account that grants draw on, and that each look settles** | Memory that comes free is seen only at the next look |

## The design

A look takes what the cgroup holds, and adds what is promised and not yet there: empty frames, unused outbox slots, and copies that parents may make unseen. The rest is the account.
It has two figures: what reservations may take, and what anything else may. The ledger draws on it for each frame, overdraft and copy. Nothing is paid back, so an error lasts until the next look at most.

Quotas say where runs are heading, and the account says what can be had now. So a newcomer's quota may rise at once, while its frames come only as others leave theirs.

| What | May fill the cgroup up to |
|---|---|
| Quotas and outboxes | The limit less a margin, of an eighth |
| Overdrafts, parents' copies, and the granting of a reservation | Half of that margin more |
| Reservations together with the smallest outboxes | Three quarters more |

The last step keeps a reservation from being dropped by memory that the account itself has granted.
If a reservation still cannot get its frames for 2 s, its run goes on with what it has, and status shows that.

## What went wrong on the way

Jobs in a full cgroup now give way as they do to a new reservation, with one fault a millisecond. A job that had pinned too much then waited for ever, since each fault that was put off reset the time for which it had starved.
A fault that has no frame is now never put off.

A look first took every frame in use for filled. But zeros are filled up to 16 MiB ahead, and those frames were then promised again. Under load, two tests were killed. Only mapped pages count now.
It also kept no room for the outbox of a process that was just attaching. We took that for the cause of [a rare kill](bugs/dropped-reservation-overfills-a-cgroup.md), but that had two others.

A model then found that a restart dropped a reservation that was using the third quarter of the margin. A new daemon now takes every reservation for one that was kept.

Five older tests relied on a reservation being admitted that could not fit beside its cgroup's local memory. Their cgroup now has room for it, and still none to spare.

## What it does not cover

[Local memory that jumps](bugs/cgroup-kills.md), [many small processes](bugs/first-local-memory-overfills-a-cgroup.md) and [cgroups that the daemon cannot see](bugs/unmounted-cgroups-are-guessed.md).
