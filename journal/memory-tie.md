# Every address space holds its own userfaultfd

## The problem

When the last copy of a userfaultfd closes, absent pages read as zeros. With the daemon away, the evictor had the last. We knew of one way to outlive
it: a child that shares memory. For `vfork` we stopped the child's `exec`, and wrote in the manual that it must do nothing else.

That was a wrong guess about the size of the hole. While looking for a real fix we asked who else outlives the evictor, and the answer was every thread of a dying
process. One that is queued for a pipe does not notice the signal until it has the pipe, and by then its absent page is zeros. Killed with the daemon away,
a program with 32 such threads sent zeros to its reader in **34 runs of 40**. No check had seen it, since all of them recorded what living processes read.

## Options

| Option | Verdict |
|---|---|
| Refuse a `clone` that shares memory (`54fed5a`) | The leak sanitizer makes one at every exit, and it does nothing for threads |
| Give the child a copy of the descriptor | It may close it, and an inline `vfork` runs none of our code |
| A parent-death signal | It is sent after the descriptors have closed |
| An AIO poll for no event, which the address space owns (`f9d0652`, for `clone` alone) | Right, but the last user waits for two RCU grace periods. An empty process's life went from 0.4 ms to 74-78 |
| **A mapping of an io_uring ring in which the file is registered** | Kept. The kernel ends it in the background. It takes 70 µs to make, and that life 0.6-0.7 ms |

We found no other file that can be mapped and can hold a second. The ring must be made at attach: a root evictor that could make one later would not be confined at all.

Containers and some distributions forbid io_uring, so the poll stays for them, made at the first eviction in [room that was taken at attach](bugs/used-up-aio-limit-kills.md). At first we tried the ring everywhere, and a filter that kills for it, as systemd's do,
killed every program. Now any filter but ours means the poll. A script of small programs pays nothing there,
and the child of a 1 GiB process exits in 84 ms, not 9.

With the ring the same trial gave no zeros in 40 runs. Over four runs each in turn, a small `fork` took 2.0-3.0 ms against 2.2-2.8, and `farfence run true` 9-13 ms against 10-14.

## The orphan that now waits

This was the first search. It now [rests on proof](bugs/threaded-orphan-waits.md).

No later daemon can get the descriptor, so such a child would hold its pipes open for ever. The state files could name it, but they go when its parent does, a
second before the kill. So a daemon that starts looks for one-threaded processes that map a channel with this host's name which it does not serve, and kills
those that still do a second later. A process in its handshake, or stuck in `exec`, has a second thread, and is spared. So is an orphan that has made threads
of its own, which waits until someone kills it.

The first search killed innocents. A worker that is forked while another thread attaches can inherit the channel's mapping and nothing else: 133 did in 524 attaches.
A suspect must now have memory under a userfaultfd too.

A `process_vm_readv` on the dying process also waits for good, where it read zeros. Nothing can find that reader's descriptor.
