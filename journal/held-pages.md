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
| **The same, only where such a read may have begun** | Kept. Elsewhere a batch pays one `poll` |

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

## What is left

No NFS, Ceph or Lustre server was at hand, so those signs are tested on imitations of `/proc`. Nothing notices a file from a mount that the program cannot
see, or a TLS socket that was set up outside the run. Testing every batch would cover them, at the cost above for everyone.
The real cure is in the kernel, which is turning these references into pins one by one.
