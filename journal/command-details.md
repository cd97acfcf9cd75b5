# The fine detail of commands and daemons

These facts are too small for [commands.md](../docs/commands.md), [monitoring.md](../docs/monitoring.md) and [deploy.md](../docs/deploy.md).

## Commands

- A local cluster has a random address in 127.0.0.0/8 to itself. If `up` fails or is interrupted, it stops what it started.
- Its directory holds `cluster.json`, `cluster.key` and each `NAME.identity`. `run/` is a link into `/dev/shm`.
- `explain` moves its estimated curve so that it passes through the counted row. With `--json`, `estimated_misses_per_second` is the smoothed curve by which quotas are set.
- Sizes may be in either case, with a space before the unit. The configuration file may have any line endings.
- `forget` also takes a host's identity alone. It names any nodes that it could not tell. A restarted host that still has a forgotten donor in `seeds` waits for it again before it calls a page lost.
- If `up` fails or is interrupted on a cluster that was already running, the nodes that it has started stay.
- `ok-to-stop` counts, for each host, only the donors that it reaches. With three or more failure domains left, the donor's copies must fit in the free room outside any one of the others.
- `drain` asks for the same room, beyond what other drains need, and that the rest stay within their ceiling. It checks again once every node that answers has heard of the drain, or after 10 s, and cancels the drain if the room has gone.

## Status

- A total is also null if no host was found, or if the donors that answer are all in one failure domain, and are under 10 s old or know of a silent one.
- The repair rate is measured over a quarter of a second.
- A donor that is down shows 0 for `capacity_bytes` and `committed_bytes`, as it lends nothing now. The `pid` of a node that is down is null, unless it belongs to a local cluster and is still running.
- `unverified_bytes` counts as single copies because only a host knows whether its copies are current.
- `LONG_WAIT` appears after 2.5 s so that the verdict is never OK during a wait of five.
- A host's `link_bytes_per_second` is the rate by which it paces bulk traffic. `recent_refusals` has the latest first.
- The bounds of the miss histogram run from 10 µs to 1 s, and `top` estimates its percentiles from it. The daemon sees no hits, which is why used and wasted read-ahead are estimates.

## Daemons

- A daemon stops on `SIGTERM` or `SIGINT`. Without root, it needs a large `net.core.rmem_max` to enlarge its socket buffers.
- `polling-cores` is rounded down. A donor spins on two cores at most, and by default only if it has four. A host that may not call `perf_event_open` logs that once.
- The units' `CPUWeight` counts among the other units of their slice. A daemon that has a session to itself, as under `farfence up`, also gives that session the weight of one program for each core but the first, and of nine at most, which counts where no cgroup divides the processors.
- Within a daemon, the threads that programs wait for have nice -20, and a host's bulk work has 0. Heartbeats, status and a donor's bulk work and repairs lie between.
- Hosts and donors with different network protocols take each other for down, so hosts start repairs and may have to wait.
- `state-dir` is on tmpfs so that page tables outlast the daemon, but not a reboot.
