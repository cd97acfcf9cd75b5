# What a daemon leaves to its successors

**Problem.** A successor knew only what it had read at its own start, and what the files said at the takeover. With a broken key file it trusted a revoked donor again, and a spoilt file of settings ended the host at the second death.

**Choice.** The daemon keeps its settings, `set-host`'s changes, its keys and the addresses of its names in the memory that it shares with its supervisor. It has two slots, so a kill leaves a whole one.
A successor tries the files first, each for a second at most, and falls back on that legacy.

| Option | Outcome |
|---|---|
| The successor follows the files while it waits | Not built. One that starts after the file broke has nothing |
| A copy in `state-dir` | Not built. It would outlast the supervisor too. But it puts the cluster key in a folder that people back up, and a restored backup would bring a revoked key back |
| The shared memory | Kept. It also works under a supervisor of 0.7.0, since a child can grow the file |
| Never forget a revocation | Not built. The manual removes revocations after the admission key is replaced. A successor takes just the files that a running daemon takes |

Some edits pass every check, and fail in the start itself, such as another host's socket. So edited settings are on trial until their daemon serves, and the next successor passes over them. Each later takeover tries them once more.

A legacy names the daemon that left it. If one of 0.7.0 has served since, it does not count.

**Cost.** The files and the name are read on four threads on the side. From a kill until the next daemon listened, with one small program, took 15.1 ms at the median (10.9-30.9) against 13.9 (8.8-20.4) in 0.7.0.
That was 32 kills of each, in alternating batches, at a load of about 100 on 32 cores. A file or name server that is stuck adds a second to each takeover.
