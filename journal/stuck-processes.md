# A process that is stuck in the kernel holds up only itself

A process can keep the lock of its address space for ever, as when it waits for a file server or a frozen file system. Three things in the host daemon then waited too:
reads of `/proc` ([forks hung](bugs/stuck-stranger-stops-forks.md)), the takeover's scan of its page map, and a worker's `UFFDIO_WRITEPROTECT`, which [outlasts a kill](bugs/stuck-program-stops-a-restart.md).

## Reading `/proc`

The kernel has no way to try that lock, and a process's state does not show who holds it. So the read is made on a thread that can be left behind.
`look_into` starts another thread after 20 ms in one wait, and gives a process up after a second. It remembers the process until that thread moves, so each stuck process costs one thread and one second.
It goes by the thread's count of waits, and not by a deadline, so a busy machine or a pause makes nothing look stuck.

| Other idea | Why not |
|---|---|
| Skip processes that have a thread in state D | Any disk read looks the same, and the lock can be taken just after the look |
| Only move the search to a thread of its own | No run would end, so no reservation would return |

The search for a run's small processes stays for now. It should go when the kernel keeps that fact.

## The takeover

A process's record and descriptors are taken first, which touches none of its memory. If its page map then keeps a side thread waiting for 200 ms, the process joins the cache with its last count of pages, and is started when the scan ends.

Our first plan left such a process out until then. But its copies would have been freed as nobody's, and `ok-to-stop` would not have counted it.

## A daemon that cannot finish dying

The stuck call lifts a page's protection whenever the lock comes free. Had the next daemon already found that page clean, a write would be lost. So merely taking the lock from the old daemon is unsafe.

`Remains` accepts an old daemon only if each of its threads has ended, or is killed and inside a call on a userfaultfd. The process of that userfaultfd is scanned only once the thread has ended.
The new daemon takes the old one's sockets with `pidfd_getfd`. It hangs up on the callers at the old door, and answers operators on the old port.

| Other idea | Why not |
|---|---|
| Keep the locks in a thread with descriptors of its own, which a kill always ends | They would come free while other threads still run, and nothing would name the old daemon |
| Make the call from a helper process | It is on the path of every first write |

## The lock

Each daemon takes a read lock on one byte of the private file `lock`, and then asks who holds others. The byte's offset is the daemon's pid and the inode of its pidfd, so a holder in another pid namespace is never mistaken for a process here, and counts as alive.
A read lock works on a read-only disk. Two daemons that start in the same microseconds may both be refused.

Release 0.6.0 locks the folder itself. A new daemon takes that lock too if it can, which keeps 0.6.0 out. If it cannot, the holder is a daemon only if the host's record is open for writing, which a lease tells.
Making the folders private would have been simpler, but one may also hold the socket, and a descriptor that a user opened earlier would still serve.

## What is left

These come from reading, and none was run.

- systemd does not see a daemon end while one of its threads is stuck, so it starts the next only after its stop timeouts.
- A worker that is stuck while it holds its partition's lock keeps `status` from answering for that host. Commands then take the host for unknown.
- The thread that kills unserved children makes its own calls on their userfaultfds, so a stuck one delays the others' kills.
