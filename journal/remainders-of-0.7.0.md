# Which remainders of 0.7.0 are listed as bugs

Reports of fixed bugs, and the journal, named many remainders that the README did not list. A model went through those that lose no data.
A bug gets a row once a test shows it.

## Now listed

[`host-never-fills`](bugs/host-never-fills.md), [`user-keeps-the-hosts-port`](bugs/user-keeps-the-hosts-port.md), [`restarted-donors-forget-a-size`](bugs/restarted-donors-forget-a-size.md)
and [`skipped-restart-after-trust`](bugs/skipped-restart-after-trust.md).

## Tried, and not shown

Each had three runs on a busy machine, which is too few to rule it out.

| Remainder | What the runs showed |
|---|---|
| [An idle host calls a donor down after up to 4.9 s](promises-after-0.6.1.md) | 3.3-3.5 s, against 3.1-3.2 s for a busy host |
| [A new job takes 3-5 MiB of 100 from a service](slower-than-0.6.1.md#young-curves-after-a-restart) | None of nine starts took 2 MiB |
| [Donors that share a tmpfs promise its room twice](bugs/small-tmpfs-no-repair-room.md) | With too small a tmpfs, one of them ended at its start, before any grant. Sharing a cgroup was not tried |

## No bugs

| Remainder | Why |
|---|---|
| A look passes bounds checks, and maps executable memory | That is how `--look-ahead` works. It is off by default, and the manual says so |
| A container keeps what it had opened before an upgrade | No later release can take back a page key that has been read |
| A daemon of 0.6.1 ignores options that are newer | A released daemon cannot change, and the manual says so. [Where that does harm](bugs/refused-set-removes-the-reservation.md), it is listed |
| Jobs wait for more cache after a takeover, and a small cgroup gives a run less cache | Each is the recorded cost of a fix |
| Takeovers, the longest access, scans and the query p99 miss their targets, and a goal can save little | These are figures of speed, which belong to the benchmarks |

## No time for these

They may well be bugs, and have neither a row nor a test.

- Whoever has a donor's key can pose as many donors, or stop a host's programs until the key is revoked.
- `--slowdown 5` is a factor of five, as documented, though its user may well mean 5%.
- A host that [repairs very slowly](bugs/frees-pass-for-repair-progress.md) keeps rescuers away, and a repair that needs moves [goes at their pace](bugs/repair-sticks-beside-room.md).
- Room for repair can be taken [while a host is paused](bugs/repair-room-taken-by-another-host.md), or [misses a `drain`](bugs/allocation-as-a-drain-begins.md).
- A sleeping worker's part of [a divided reservation](bugs/divided-reservation-loses-pages.md) is withheld for a second.
- Hundreds of hosts could [flood a small donor](bugs/donor-outgrows-its-cgroup.md) beyond its cgroup's limit.
- Donors can refuse [a restored host](bugs/restored-state-repeats-numbers.md) after very quick restarts.
- A look can wait for a page that is swapped out, and a memory call for a look that a debugger has stopped.
- In the fleet's model, an overload outlasts its cause. On 300 hosts, `status` took 4-7 s, and now and then missed a live donor.
- The library of 0.6.0 is not refused inside an older run.
- The link to the state, in the socket's folder, breaks scripts that remove the old `state-dir`.
