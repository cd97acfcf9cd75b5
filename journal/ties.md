# A lock keeps a run alive

A small process has never spoken to the host daemon, yet its run must keep its reservation. 0.6.0 searched every process's environment for the run's token when the last known process ended.
That [missed](bugs/small-service-that-detaches-is-forgotten.md) 16 of 24 double forks and every changed title, and one stuck process could hold the search up.

So the kernel should keep the fact, in something that children inherit. It must outlast forks, a new title, the closing of every descriptor, `exec` and the daemon's absence, and need no privilege.

## The candidates

Those marked * were tried on Linux 7.3, as the user `nobody`.

| Candidate | Outcome |
|---|---|
| A locked descriptor* | Outlasts forks and `exec`. Lost when the program closes every descriptor, as daemons do |
| A mapping of a locked file* | Outlasts forks and closing. Lost at `exec` |
| A session keyring* | Can be joined. But it replaces the user's own, with its Kerberos tickets, and a container's filter may forbid `keyctl` |
| A seccomp filter with a listener, which hangs up with its last user* | `EACCES` without `no_new_privs`, which would stop `sudo` in scripts. The listener would die with the daemon |
| A namespace* | `EPERM` |
| A mark in an unused resource limit* | Can be set. But any user can read and copy it, and finding it is still a search that a fork can outrun |
| A cgroup | It would take programs out of their unit's or container's |
| Telling the daemon of each fork | It may be down, and a script would wait for it |

The first two fail at different steps, so we use both. A program's start opens the run's *tie*, takes a read lock, maps the file and closes it. The library serves `exec` anyway, and opens a descriptor for its length, which the next program closes.
A process lets go once it has attached, since the daemon then watches it. Otherwise a reader of its `/proc` files could keep its address space, and so its run, a moment beyond its end.

The ties lie beside the socket, since that is the folder which containers mount. A read lock needs no right to write. We first meant to lock one byte of a common file for each run. But `/proc/locks` shows the byte to all, and any user could then keep another's reservation.

## What is not tied

- A process of 0.6.0's library.
- A static or set-uid program that closes every descriptor.
- One that cannot open the tie, for lack of descriptors or because only the socket was mounted.
- Any, if the socket lies on overlayfs. There a mapping keeps the underlying file, and the lock was gone in our trial.

Such a process matters only if it is small, and all the others have ended. If it then grows, it opens the run again with nothing reserved, and asks for each reservation in turn. It is never refused for those, and the host's log tells what it lacks.
