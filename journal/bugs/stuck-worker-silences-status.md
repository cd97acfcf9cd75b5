# One stuck process made its host look down

**Found by** a model, by reading.

**How it showed.** A child of `fork` waited for a frozen file system with the lock of its address space, and another of its threads wrote to an inherited page. The host then answered no `status`.

**Cause.** A few rare faults are served under the partition's lock, so the worker waited for the process while it held that. Status takes each partition's lock in turn.

**Fix.** A thread on the side collects the reports. If one has not come after 5 s, it is made from the process's records, and later commands do not wait for it. None of that process's copies counts then, since nothing can repair them.

**Cost.** One more short thread for each status. The stuck process's times and counts of read-ahead show as zero.

**Test.** `test_a_worker_that_is_stuck_with_its_partitions_lock_silences_neither_status_nor_the_watchdog` in `tests/faults/hosts/test_stuck_processes.py`, in a QEMU guest.

**Its trigger used to miss,** and the test then skipped. The child wrote to its first inherited page, which is the first to leave when the child gets a quota. That page had left in 19 of 20 runs. The fetch needs no lock, and the thread then waited for its own process, so no worker got stuck.
A reservation alone did not do: a few pages still left in 3 of 12 runs, and came back clean. Nor did one page that cannot leave, since the attempt lifts its protection. The child now has a reservation, and writes to 16 such pages that lie far apart.
