# One stuck program kept the host daemon from restarting

**Found by** a model that tested 0.6.0, in QEMU. A paged program waited for a file server while it held the lock of its address space. The killed daemon never finished dying, and new ones were refused. If it did die, the next never opened its door.

**Cause.** `UFFDIO_WRITEPROTECT` waits for that lock, and a kill does not end the wait. That one thread kept all the daemon's locks and sockets. A new daemon read every process's page map, under the same lock, before it served any newcomer.

**Fix.** See [stuck processes](../stuck-processes.md). A new daemon starts beside such remains, and only the stuck process waits.

**Test.** `test_stuck_processes_hold_up_no_fork_command_or_restart`, on Linux 6.18 in QEMU, with a frozen file system in the file server's place. On 0.6.0 it fails before the restart, for [another bug](stuck-stranger-stops-forks.md).
