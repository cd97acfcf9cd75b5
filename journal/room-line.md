# A job waits for room, and replicas get names

## The problem

When twelve jobs together wanted more than the donors had, five died of `ENOMEM` halfway. `--reserve-room` turns that into a refusal at the start, but then each user must write a loop that tries again, and a large job loses to every small one.

## The line

| Way | For | Against |
|---|---|---|
| The daemon holds the greeting until there is room | No polling | A thread for each waiter, out of the 512 handshakes that a user may have. The line would need a record to outlive the daemon, and a stopped launcher would take the room |
| **The launcher asks ten times a second, and says how long it has waited** | No thread and no record. A launcher that is killed or stopped leaves the line in 2 s, and a new daemon gets the same order | A start is up to 0.1 s later for each run ahead |
| One line for the fleet, kept by donors | Order across hosts | A coordinator, and a silent host at the head would stop everybody |

Only the second was built. A launcher could lie about its wait, but gains no more than by not waiting at all, since runs without the option do not stand in line.

A real try asks every donor, so only the first in line makes one: when the host's last news says that it fits, and otherwise every 5 s.
A run that would not fit an empty fleet is refused at once, or it would block the line for its whole wait.
Refusals for `user-commit-limit` or for the cache do not wait either. One user's limit would otherwise hold up other users.

## Replicas

`explain` and `set` try a run's name first, then containers and pods, and then pids, so no name that worked before changes its meaning.

A label on the existing series would have moved counts between series whenever a replica came or went, which Prometheus reads as a burst. So replicas have five series of their own, for each process, and only while a host has two services of one name.
