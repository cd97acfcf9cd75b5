# A process attaches only once it needs far memory

## The problem

Every process of a run got the filter, a thread and an arena at its start. So a script could not start a set-uid program, `unshare -U` failed for having two threads, `ulimit -v` and `chroot` stopped
all that followed, and each small command paid for an attach and each `fork` for a snapshot.

## Options

| Option | Verdict |
|---|---|
| Leave known launchers unpaged, by name | Judged by reading. It mends `sudo` in a shell, but each `grep` still attaches, no list is complete, and a shell that grows escapes the fence |
| Filter every process at its start, and attach late | Judged by reading. Set-uid programs stay refused: Linux takes the legacy layout from them, and the filter may have set `no_new_privs` |
| **Give a process its filter, thread and arena together, once it needs them** | Chosen |

A list of names survives in one place. A change of root or user can hide the daemon's socket, so a service must attach before it. `su` and `chroot` make the same calls and then only exec,
and nothing else tells the two apart. An unlisted launcher is merely paged, as before.

## What a small process may do

Without a filter, only calls through libc are seen. A ring that liburing made inline could not be restricted afterwards.

| Option | Verdict |
|---|---|
| Give such a process the guard that the library alone has | That guard kills, slows every discard, and knows no `fork` |
| Look for rings when it attaches | A program would end in the middle of its work. It stays as a backstop, for inherited rings |
| **Attach before any code with a `syscall` instruction can run** | Chosen. It also covers inline threads, filters and signal masks |

The search is the one that [guards low code](static-children.md). It errs towards attaching: `curl`, `ssh` and Python with `hashlib` attach for what it finds in their libraries.
`sh`, `bash`, `make`, `perl`, `awk`, `git`, `tar`, `su`, `mount` and Python with `subprocess`, `json`, `argparse` and `logging` stay small. `SIGSYS` needs no rule, since its handler and its seeming mask are there from the start.

## Its memory

The plan was to copy the early pages into far memory. That would lose a read into a pinned page, need each mapping's locks and advice, and kill a program whose donors are full
where it should get `ENOMEM`. So they stay where they are. The break lies at its far addresses from the start, and its early pages are *foreign* there.
Only `mremap` could make an early mapping large, so one that grows is copied to a far one. One that has been protected, locked or advised grows locally, and shows in `top`.

| Bound | Verdict |
|---|---|
| 8 MiB | Every `sort` in a pipeline attached, for a buffer of 17 MiB that it hardly touches. So did Python with eleven common modules |
| 8 MiB, and a last step to 20 | Workers that rewrote a heap of 10 MiB [overfilled their cgroup](bugs/forked-workers-are-killed-in-a-cgroup.md) |
| Attach before a `fork`, unless tiny | Judged by reading. The early pages would still be local in every child, and a launcher that forks could not start `sudo` |
| Copy the early pages to far memory in each child, which has no pins or locks | Judged by reading. Workers that only read would lose their sharing, and each would write its heap to donors |
| **9 MiB, and 20 for `sort`** | Chosen. Of `gzip`, `bzip2 -9`, `xz -1`, `shuf`, `tac`, `awk`, `perl`, `git` and `diff`, none asks for over 5 MiB at once on a short pipe |

So the bound for a run is that much for each of its processes, which is about what a paged process costs its cgroup anyway.

## Counting small processes

A message to the daemon from each would cost every command, and miss static programs. So the daemon reads `/proc`, and only when `top` asks or a run's last known process has ended.
If that happens while no daemon runs, the next process to attach opens the run again.

## Cost

300 pipelines of `echo | tr | sort | wc` under `sh`, in seconds. Three runs in turn, on ten cores of a busy 32-core virtual AMD EPYC.

| | Native | Attached at once | Attached late |
|---|--:|--:|--:|
| Each process searches libc | 0.61-0.65 | 5.0-5.5 | 1.13-1.30 |
| `farfence run` lists libc's sites in the environment | 0.61-0.68 | 6.1-6.2 | 0.86-0.95 |

Later changes, each on top of the last. These are the median and quartiles of the time over native, in 49 alternated rounds of 20 pipelines.

| | Times native |
|---|--:|
| The floor: an empty library is preloaded | 1.05 (0.99-1.11) |
| As above | 1.45 (1.36-1.58) |
| The list has the loader's site too | 1.42 (1.28-1.54) |
| The kernel places the thunks, and the spare stack comes with the filter | 1.37 (1.25-1.55) |
| Rejected: all of libc's code is made writable, so that its mapping is not split | 1.40 (1.27-1.54) |

`true` took 117 page faults against 49, and 25 of those copy a page of libc. Patching 15 of them only at the attach would save about 3% by the profile,
but a process may attach in a signal handler that has interrupted those very instructions.

What is left is about 0.25 ms for each program: loading the library, copying the pages of libc that it patches, and forking with those. Replacing symbols would need no patches, but would not see `malloc` grow.
