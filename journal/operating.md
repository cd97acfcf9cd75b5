# The operator's tools

## Asking nodes

Status has to work on a fleet with no coordinator, so the command asks every node itself, over the same
authenticated UDP as pages. A second, TCP-based protocol would have needed its own authentication.

Two things do not fit a datagram exchange: a command may block for seconds (`set` waits for frames), and a reply may
be larger than a message. Both are solved by the client pulling. The server starts a command on a thread of its own,
answers `working` until it is done, and then hands out slices of the kept reply. So it needs no timer, never sends
unasked, and a donor's serving thread never waits for a handler.

Measured once, on a 32-core machine under a load average of about 40, with 300 hosts and 40 donors, caches of 16 MiB
and no programs: `up` took 0.80 s, `status` 0.33 s (5.5 MB as JSON), a scrape 0.30 s, and `down` 0.34 s.

## What silence means

Only a host knows whether its copies are current. Summing `single_copy_bytes` over the hosts that answer would show
zero just when a host is down. Null would be honest, but breaks every script that compares it with a number. So the
memory that donors keep for a silent host counts as single-copy, and `unverified_bytes` says how much of the total
that is.

The first test of `forget` found the same mistake elsewhere. Hosts counted a copy as the only one only if its donor
was up, so with both replicas down neither looked needed, and `forget` destroyed the pages without asking for
`--force`. A copy now counts whenever no other complete copy is live.

## Local clusters

- **Which processes are ours.** Pid files go stale, and `down` as root must never signal a stranger. Each node
  instead holds a POSIX lock, taken between fork and exec, and `F_GETLK` names the holder. It also lets `status` skip
  dead nodes instead of waiting 1.5 s for them.
- **Stable addresses.** A stopped node's port must stay free, with many clusters on one machine. Each cluster takes a
  random address in 127.0.0.0/8 and numbers its ports from 12400, so there is nothing to probe or reserve.
- **Remembering settings.** At first `up` after `down` kept the old settings as defaults. Within minutes that started
  a cluster with no hosts, because of a `--hosts 0` given earlier; with `--no-fence` the mistake would have been
  silent. Now only a bare `up` repeats the last cluster.

## Configuration

Flags and TOML keys come from one table, and every value remembers where it was set, so a check across several
values can still name a file and line. Of 24 variants of the sample file, as editors and people save it, 19 are
accepted. The other five (lone carriage returns, a Markdown fence, a no-break space, an empty value, an empty file)
are refused with their cause. A key with 100,000 dots crashed toml++ 3.3, which recurses on each; the file is now
limited to 32 KiB, and a test fills that with dots.

## Metrics

One exporter surveys the fleet, rather than an HTTP server in each daemon. The daemons then serve nothing without the
cluster key, and a dead node shows as `up 0` under its own name without any list of targets. The price is one
process whose scrape grows with the fleet.

## clang-tidy's cost

With `bugprone-*` and `performance-*` whole, the tree took 19 CPU-minutes, because clang-tidy 19 matches in system
headers too: a file that parses in 3 s took 14 s. A list of 37 checks took 11 CPU-minutes on a somewhat larger tree.
