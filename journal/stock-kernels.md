# Debian 13's kernel, and the kernel's own movers of pages

Both were checked in a QEMU guest under software emulation, on a busy machine. It pages a few hundred pages a second, so it shows
what is right and nothing about speed.

## Movers

We drop a clean page without looking at it, which is safe only if its write protection has never been lifted unseen. Same-page merging
builds a new page-table entry without that bit. `tests/guest/test_page_movers.py` holds 512 clean and 512 dirty pages, lets one mover at
them, rewrites every other page, evicts them all and counts the stale ones.

| Mover | Clean pages moved, on 6.12.124 and 7.2.6 | Stale pages |
|---|--:|--:|
| Merging without our guard, inherited or asked for later (7.2.6 only) | 510 | 256, which is every clean page that was written |
| Merging | 0 | 0 |
| khugepaged, with huge pages set to `always` | 0 | 0 |
| Compaction | 44 and 56 | 0 |
| NUMA balancing | 512 | 0 |
| Swap, also with the host daemon restarted meanwhile | 512 | 0 |

Far memory is made `MADV_UNMERGEABLE` when it is registered. A later `PR_SET_MEMORY_MERGE` would mark every mapping again, so the
filter refuses it. Serving that call instead would leave a moment in which a page could be merged.

Compaction first moved nothing, since it fills only blocks that are partly used. The test now scatters holes beforehand.

## Lowering the floor to 6.12

Three things came from 6.13, and none was needed for a right answer.

| From 6.13 | In its place | Cost |
|---|---|---|
| `process_madvise` that discards | A range that it leaves is tried with `madvise`, and only then page by page | A TLB flush for each range, as in every kernel before 6.16. [A probe](memory-mechanism.md) gave 27 µs against 1.8 µs for a scattered page, and no difference for long runs. We did not measure whole programs |
| Guard marks, for holes beyond 8,192 regions | `mprotect` | A mapping for each hole. At `vm.max_map_count` further holes are [poisoned](bugs/too-many-holes.md) |
| `PIDFD_GET_INFO` | The pidfd's `fdinfo`, on every kernel | One small read at each attach |

## What else a stock system showed

- Debian 13's Docker 26 forbids `mseal` as well as `mbind`, so adding `CAP_SYS_NICE` is not enough. Without the seal a fixed mapping could
  reach into far memory from below, so we kept the requirement, and the recipe amends a profile.
- Without `CAP_SYS_ADMIN` a page map hides swap types, and so a restarted host took poison and guard marks for resident pages. The
  host's trial of the kernel now poisons a page and looks for it.
- `numactl --membind` does not reach far pages, because the daemon's thread allocates them.

## The demo and the tests on 6.12

These ran in Debian 13 guests with Linux 6.12.124, systemd and cgroup v2, under QEMU 10 without KVM. A guest pages a few thousand pages a second.

| What | Commit | Result |
|---|---|---|
| `make demo` | `b35d8e8` | It took 12 minutes and read nothing wrong. The hit rate was 97.3% alone, 67.9% without the fence and 97.5% with it |
| The unit stage | `b35d8e8` | 21 of 21 programs passed |
| The system stage, dealt among 18 guests | `ee157ea` | 1,099 passed, 48 failed, 2 were skipped |
| The faults stage, likewise | `ee157ea` | 193 passed, 25 failed |
| `scripts/guest` | `0fccb80` | 12 of 12 passed |

One failure was a defect. `ee157ea` was built with the headers of Linux 7.3, whose `struct rseq` is longer than what libc registers, so a thread on a far stack
could not unregister it. Natively, 115 of 120 runs crashed before the fix and none after.

Of the other 72, nearly all are time limits, and 63 also failed in the same guest with Linux 7.3.11. Nine passed there, and three of those passed on 6.12 with longer waits.
The other six were not run again on 6.12, so their cause is not shown.

At full speed, in a Debian 13 chroot on a new kernel with `process_madvise` and guard marks refused as 6.12 refuses them, 1,370 of 1,373 tests passed at `ed18c42`.
One failure was that defect, one test calls `process_madvise` itself, and one leaves the chroot.

## Swap over NBD cannot be compared in the guest

Swap is a setting of the whole machine, so on a shared one it can only be tried in the guest. There Linux did not boot under KVM, and emulation slows each kind of work by another factor. One run each, on a busy machine:

| | Outside | In the guest | Slower by |
|---|--:|--:|--:|
| `dd` from `/dev/zero`, in blocks of 4 KiB, MB/s | 7,000 | 460 | 15 |
| A loop in Python, ms | 4.1 | 86 | 21 |
| AES-256-GCM on 4 KiB, MB/s | 3,600 | 118 | 30 |
| The same blocks through a pipe to another process, MB/s | 1,750 | 28 | 63 |

The kernels and the programs' versions differ too. farfence seals pages and spins, while swap does neither and wakes other processes. So their ratio there could be off by four times, in either direction.
Debian 13's kernel also lacks the version 1 memory controller, which the script of that time used. [The figures of 0.3.0](figures-0.3.md) remain the only comparison without emulation, and [0.7.0's](figures-0.7.0.md#swap-over-nbd) have counts from a guest.

## 0.6.0 on 6.12

These ran in the same emulated guest, on a busy machine, and before the release's last changes to the speed of a miss.

| What | Result |
|---|---|
| `scripts/guest`, twice | 15 passed and one failed as expected. The second time `test_compaction` failed too, since the kernel moved none of its pages in 30 s |
| A real shutdown, once, while a program slept 150 s and then read its memory | The host daemon outlasted it, and the memory was right. The donors on that machine were ordered to stop last |
| 64 threads with 30% writes: plain, by touch, with three copies, compressed and as batch work | No wrong read |
| 29 fault tests of forks, touch and stripes | 22 passed, and seven met their limit of 60 s. Four of those passed on a quieter machine |

The other three are the cases of `test_without_the_option_a_refusal_names_it`, which never passed there. They run Python in 2 MiB, and one took 51 s to come to its refusal, which was right. So emulation is the likely cause, but that is not shown.

The first run found two things. `doctor` called slow paging a hang. And the tests' service had come to be too small to attach, so it outlived restarts without being paged.
