# Pages that the kernel holds without a pin are found by trying to migrate them

## The problem

A dirty page leaves by `UFFDIO_MOVE`, which refuses a pinned page. We had taken that to cover all I/O, since direct I/O on local file systems
and io_uring pin. The kernel's source shows callers that still take a plain reference and write through it later: direct reads in NFS, Ceph and
Lustre, a FUSE server's reads, kernel TLS, vhost-scsi, and `/proc/PID/mem`. Such a page moves, we copy it out, and the data arrives in a page that
nobody has. The call reports success.

We found this by reading, and no program showed it. `fuse_server.cpp` stands in for the race with a pipe, which holds its reference for as long as we like.

## Options

User space cannot read a page's reference count. It can only ask for something that fails when there is one to spare.

| Option | Verdict |
|---|---|
| Intercept every read that could be direct | Rejected. AIO and io_uring submit from memory, and the filter cannot see a descriptor's file system |
| Look for `O_DIRECT` among the descriptors | Rejected. One can be opened, used and closed between two looks |
| `MADV_FREE` and then `MADV_PAGEOUT` | Rejected. It drops the pages that it clears, so they must be copied first, and a write that ends between the copy and the test is lost |
| `mbind` with `MPOL_MF_MOVE` and `MPOL_MF_STRICT` on every batch | Right, but about 0.85 ms and 5 µs a page on a busy machine, and it interrupts every CPU |
| **The same, only where such a read may have begun** | Kept. Elsewhere a batch pays three system calls |
| `MADV_COLLAPSE` with a bad last page, which scans reference counts and copies nothing | Not built. It drains every CPU's page lists first, so it could not be always on either, and it fails where huge pages are off, as in Redis |
| Take 1,022 references ourselves, so that one more looks like a pin to the move | Not built. References are taken one at a time |

The test comes after the move, when nothing new can take hold of a page, and a held page is moved back. For NFS the sign is its count of bytes read
directly, which rises before the pages are taken. Ceph and Lustre have no such sign here, so a mount is enough. Kernel TLS for receiving is refused,
since libraries then decrypt by themselves, and so is vhost-scsi.

## Writes to `/proc/PID/mem`

They hold the address space's lock while they copy, so taking that lock once after the moves is enough. We never saw the loss: 112 million writes
beside constant eviction were all kept without the fix, on a kernel that does not preempt. So its test guards only other kernels. It stayed because it is free:

| Median (range) of five, run in turn | Without | With |
|---|--:|--:|
| p99 access, µs | 43.0 (40.4-46.1) | 42.0 (39.9-49.7) |
| Rewriting scan, GiB/s | 1.25 (1.21-1.29) | 1.26 (1.23-1.29) |

## What we got wrong

- A forbidden `mbind` counted as "held", so a healthy program was killed for pinning too much. Evicting untested would have been silent. It is now
  refused at attach, with the cause. If the first direct read comes only later, the kill remains. There it first hung 5 runs of 40, waiting for a blank page to be let go.
- We looked for `/dev/fuse` once a second, but `fusermount` mounts first and sends the descriptor after. A held page was lost in 1 run of 3.
  For two seconds after a new FUSE mount, every batch now looks. Doing so after any mount made a sweep with 10,000 descriptors 13-21x slower.
- Any mount of a type that began with `fuse` had the evictor read all descriptors each second, and `fusectl` is on nearly every host. With 19,000
  descriptors the worst access went from 30 ms to 73-80, on a loaded machine.

## Signs of the whole machine

Our first signs (`edaa76e`) were the process's own: its mounts, and its descriptors once a second. A descriptor that is handed in defeats both. With a real FUSE
mount made earlier, and its device sent over a socket, the held page was lost whether the mount was in sight or not.

| Option | Verdict |
|---|---|
| See each descriptor arrive | Not built. `recvmsg` can be inline or in a ring, and `open` of another process's `/proc/PID/fd` is a way in too |
| Let the daemon watch the machine, and set a flag | Not built. It would always be a little late |
| Test whenever FUSE is mounted anywhere | Simple, but hosts that mount an object store would all pay |
| **`/sys/class/bdi`, and then the descriptors for each batch** | Kept |

That folder lists every superblock with a backing device of its own, in any namespace, from before its first read until its last. The kernel's count of
device events says when to read it again. A name that we do not know turns the test on, so a new file system is safe by default. For TLS the sign
is the module's count of references. The look comes after the move, so no timer is left: a read that still holds a page still has its descriptor.

| Rewriting scan, GiB/s, four runs each in turn | `edaa76e` | `18a64d8` |
|---|--:|--:|
| No such mount | 1.14-1.24 | 1.12-1.26 |
| Beside a FUSE mount | 1.17-1.27 | 1.16-1.29 |
| The same with 400 descriptors, so with the test on | 1.14-1.27 | 0.71-0.75 |

We feared that a scan's tests would hurt a service, since each interrupts every CPU. Beside two scans its access p99 was 54-60 µs with the test on,
and 54-68 with it off. The stall of 41 ms for listing 10,000 descriptors has gone with the timer.

Threads can have a table of descriptors of their own. `kcmp` finds those, but containers forbid it, and taking its error for a yes killed their programs
whenever anyone mounted FUSE. So `unshare`, `close_range` and `clone` tell us too, and an error is a no. That leaves a library program
which may not call `kcmp`, and made such a table inline or before it attached. An independent reading also found ublk's servers, which we had missed.

## On a real NFS mount

`tests/guest/test_direct_reads.py` cuts the server off during a direct read, and sweeps the cache meanwhile. On Debian's 6.12.124 under QEMU, with the `mbind` test taken out, the read reported success and
its data was lost, both with the mount in sight and in another namespace. With the test, both reads were right.

## From known harm to known safety

The signs named what we knew to be harmful, so [any other driver](bugs/unknown-holder-loses-its-pages.md) lost its reads. The test is now skipped only where all the code in the kernel is accounted for.

Code from outside the kernel's source shows in `/proc/sys/kernel/tainted`, and turns the test on. For the kernel's own we searched Debian's 6.12.124 for every caller of `get_user_pages` and its variants,
`iov_iter_get_pages2` and `iov_iter_get_pages_alloc2` that x86-64 can build. Repeat that search to bring the list up to date.

| Callers | Verdict |
|---|---|
| NFS, Ceph, FUSE, ublk, TLS | They write, and had signs |
| VMCI, `bcm_vk`, and KVM's `kvm_vcpu_map` for nested guests | They write, and **had none**. Now they have. KVM pins those pages in later kernels |
| vhost-scsi; `/proc/PID/mem` | Refused; waited for |
| KVM's faults, Radeon, SGI's GRU, devices' exclusive access | A notifier tells them when the page moves |
| 9P over virtio | The network file library has pinned the pages first |
| Nitro enclaves | Huge pages only |
| `vmsplice`, zero-copy sends, RDS, socket maps, QAIC, SGX, TOMOYO, perf, shadow stacks | They only read |
| Futexes, uprobes, `exec`, memory policy, memory failure, iommufd's self-test | They write no data of the program's through the reference |

| Instead | Why not |
|---|---|
| Always test | It would delete all the signs, but every host would pay what is shown below, and no program could forbid itself `mbind` |
| A list of harmless names in `/proc/devices` and `/proc/misc` | An ordinary server has dozens, so nearly every host would pay. It would still miss a change to a listed driver |
| Test on every kernel newer than the one that we read | Nearly every host would pay, for a kind of code that the kernel is removing |
| Judge the process's descriptors | One can be closed while its read goes on |

**Cost.** One more read of `/proc` for each batch of dirty pages. With the test on, a scan that rewrites 512 MiB under a limit of 64 MiB ran at 0.36, 0.52, 0.56 and 0.40 GiB/s, against 0.51, 0.99, 1.32 and 0.56 with it off,
in turn, on 32 cores with a load of 54. The taint was imitated. Hosts with NVIDIA's driver or any DKMS module now pay that.

## Testing always

No sign can show a holder that a later kernel adds, and a pipe after `vmsplice` showed none. A right answer goes before speed, so the signs are gone, and every batch of dirty pages is tested.
The wait for writes to `/proc/PID/mem` went too, since the test finds those. It now also [allows for swap](bugs/swap-hides-a-held-page.md).

| Instead | Why not |
|---|---|
| Test on every kernel but the one that we read | It misses patched kernels and the pipe, and keeps all the signs for one kernel |
| `MADV_FREE`, copy, `MADV_PAGEOUT`, and keep what remains, as reclaim itself would | It interrupts no other CPU, but [can lose a read](lent-priority.md#tests-that-need-no-such-lock) |

**Cost.** Three runs each in turn, on 20 cores with a load of 60, which hides much. The test was turned on by an imitated taint.

| | Skipped | Always |
|---|--:|--:|
| Rewriting scan of 256 MiB, GiB/s | 0.70, 0.93, 0.51 | 0.76, 0.47, 0.46 |
| Random accesses, half of them writes: thousand misses a second | 16.9, 18.0, 21.1 | 14.9, 19.3, 14.0 |
| Their p99, µs | 260, 223, 164 | 336, 201, 352 |

A program that [forbids itself `mbind`](bugs/mbind-forbidden-later.md), against the manual, is now killed on every host. Changed pages in pipes and zero-copy sends count as pinned.

## What is untested

No Ceph or Lustre server was at hand, nor a program that uses kernel TLS or ublk. A pipe stands for them.
The test passes over a page that `fork` has shared, so [those have another](held-pages-after-fork.md).
