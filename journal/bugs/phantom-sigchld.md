# A restart during `fork` brought a `SIGCHLD` for an unknown child

**Found by** a model, testing 0.4.0. The signal named a pid that `fork` never returned. So did every `fork` that failed for want of the daemon's socket.

**Cause.** A child that cannot adopt its snapshot is reaped, and the fork is repeated. Its signal stayed.

**Fix,** in three parts.

1. The forking thread takes the pending `SIGCHLD`. A real child's is sent again as it was. The kernel may also have merged a real child's with the unknown one's,
   so if any child has news to be waited for, the signal is sent in that child's name. That hides nothing from other threads.
2. A parent that cannot see the daemon's socket fails the fork before it makes a child.
3. A daemon that is asked to stop leaves each new `fork_begin` to its successor, and waits up to a second for the forks that it has allowed. So a restart or an upgrade dooms no child.

**Cost.** One `stat` for each fork, and up to four system calls for each doomed child. A child that has been announced but not yet waited for may be announced again.

**Tests.** `test_a_restart_brings_no_signal_from_an_unknown_child`, and `test_it_runs_as_in_linux` with `unforked` and `overheard`.

## The limit

A child is still doomed if the daemon dies during the fork, or if the child cannot get its thread or descriptors. Another thread can then get its signal, or its pid from `wait`. No byte is wrong,
and the fork gives one whole child or `ENOMEM`. A fix must either hide such a child or save it.

**It cannot be hidden.** Whether a child's end is signalled, and whether `wait` reports it, both follow from its `exit_signal`. Linux sets that in `copy_process`, and changes it only in `exec` and
`reparent_leader`. So it is chosen before anybody knows whether the daemon will live, and a good child needs `SIGCHLD`.

| Idea | Why not |
|---|---|
| Make the child with no exit signal | A good child could not get it back. With `CLONE_PARENT`, its own child only inherits that lack |
| Make a grandchild, and adopt it as a subreaper | Every orphan among the program's descendants would be adopted meanwhile too, at every fork |
| Ignore `SIGCHLD` meanwhile | The kernel would reap real children too, and lose their statuses |
| Never let it end, or let a tracer keep its corpse | A loop that waits for all children would never end |
| Stop the other threads meanwhile | Their `poll`, `epoll_wait` or `nanosleep` would fail with `EINTR`, which is the same fault in more threads |
| Filter the signal in the library | `signalfd` and inline calls go round it |
| Return its pid, as of a child that was killed | A restart would then cost a program its child, and not just time |

**It cannot be saved while the daemon reads a process's faults.** A userfaultfd has one queue, for faults and for the report of a fork, and the child's descriptor is created in whoever reads that report.
The daemon may be killed at its next instruction. The descriptor then closes, the child's clean pages lose their protection, and any access to an absent page maps zeros. The child could register again, but
it cannot prevent accesses before that: by the kernel, to its thread id and `rseq` area, or by a debugger. To go on would risk a wrong byte.

What remains is another design, and nothing shows that to be impossible. The parent's evictor would read the queue during each fork, and keep the child's descriptor. It would have to relay faults, since the forking
thread's own stack may be far. The snapshot, the freeze and the child's unwritten pages would have to outlast the daemon, a stopped parent's fork could no longer be called off, and a half-made handshake would have to be resumed.
That was not built. It puts a second path for faults into every program, and new states into every restart, and a mistake in either gives a wrong byte. A child without its thread would be doomed all the same.
