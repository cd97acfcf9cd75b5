# The upgrade to 0.7.0, and its first use

**Question.** The successor, grants by the range, tables with holes, goals and brief statuses all came after the last run against the real 0.6.1 (6bac9ee0). No test ran an operator's commands beside its nodes.
A model that had written none of them made these checks, on one crowded machine over loopback, with a **simulated** link. A donor's death is a kill and a deleted store.

## A running fleet

`tests/faults/upgrades/test_mixed_fleet.py` has five donors and two hosts. Each host has two recording programs that allocate and fork, and gets two more once it is upgraded. A donor dies in mid-upgrade.
After each node, `status`, `top`, `metrics` and `explain` of both releases, and `status --brief`, must show what is there. The donors are then admitted, and each host's successor takes over once.

| Order | The dead donor was of | Reads | Writes | Forks | Wrong reads | Longest access, s |
|---|---|--:|--:|--:|--:|--:|
| Donors first | 0.7.0 | 0.71 million | 0.74 million | 1,591 | 0 | 2.0 |
| Hosts first | 0.6.1 | 0.98 million | 1.02 million | 2,070 | 0 | 1.4 |
| Mixed | 0.7.0 | 1.60 million | 1.68 million | 3,958 | 0 | 0.6 |

No program stopped. The longest accesses include the hosts' restarts, at a load of 50 to 170 on 32 cores.

Beside nodes of both releases, `ok-to-stop`, `at-risk` and `drain` of either release refused while any host was paused, and worked otherwise. Processes of 2 to 4 GiB forked on a new host with old donors, went back to the old daemon, and outlived two donors.
The older tests that take `EARLIER_BUILD` passed too. They and this file need that build, so `make test` does not run them against it.
After the last fixes, at 93ee1923, all of them passed again. The three orders then made 2.2 million reads and 4,418 forks.

## What was wrong

| Beside a host of 0.6.1 | Now |
|---|---|
| `is-warm` said "not warm yet", for as long as it was told to wait | It says that the host has an earlier release |
| `set --look-ahead` said "Changed", and nothing had | The same |
| The manual said that an earlier daemon refuses each option that it cannot honour. It refuses only `--slowdown` | The manual says what becomes of each. To ignore the others loses only speed, or gives the refusal at once, so they need no feature |

## The packages under systemd

In an emulated guest with Linux 6.12 and systemd 252, one Python service forked and checked its memory after each of these steps. The guest had the host and all three donors.

1. Install 0.7.0 over 0.6.1, check the settings, and restart each unit. The state moved, and left its link.
2. Admit the donors, reload the host, run `doctor`, and page a container with `farfence-runc`.
3. Stop checking donors, install 0.6.1 again, and restart each unit.

Every answer was right. A last step, a mistaken `reload` of a daemon of 0.6.1, gave no verdict: the guest's kernel met the emulator's known `Oops: int3`.

## Earlier stores

Each release's own programs filled four stores, with a child of `fork`. The host daemon and one donor were killed, and half a minute later the other donors. 0.7.0 then opened all four.
A separate reader compared each copy's versions, seals and pages before and after, and worked out the migrated pages' checksums itself.

| Release | Format | Copies | Clones | Rescues | Pages | Differing |
|---|--:|--:|--:|--:|--:|--:|
| 0.3.0 (f85139e) | 1 | 104 | 24 | 0 | 84,306 | 0 |
| 0.4.0 (de3d16e) | 1 | 126 | 24 | 22 | 105,408 | 0 |
| 0.5.0 (f988798) | 2 | 126 | 22 | 22 | 106,567 | 0 |
| 0.6.0 (3dfa2ce7) | 3 | 123 | 4 | 23 | 103,768 | 0 |

A new host then paged on those donors, and none counted a damaged page. No program read the old pages, since their keys had ended with the old host's state.

## As a new user

In a new clone, `make demo`, the README's commands, the steps of *Getting started* and `make package` worked. The unpacked package ran with the checkout hidden.
At a load of 200 the demo's native query p99 was 12.8 ms, and it said that the machine was busy. It said so too when the hypervisor stole six cores and the native p99 was 50 µs. No quiet machine was at hand.

Each new option was tried by its page, except Kubernetes and podman. Two messages misled. The help of `--runtime-settings` named Go, which gets none. And a run that was too large for the whole fleet was refused in spite of `--wait-for-room`, with no word on why it had not waited.

`--slowdown 5` is a factor of five, and is accepted. Somebody who forgets the percent sign sees that only in `explain`.

The full tests had 17 passes of tests that are expected to fail by timing. None of their bugs has a complete fix on record, so every known issue stays.
