# An allocation that was refused got donors killed

**Found** by a model that tested [memory taken at the grant](granted-memory-is-not-backed.md). Sixteen donors shared a cgroup, a program asked for more than it held, and the kernel killed up to three of them.

**Cause.** Each donor saw the same free memory and took 4 MiB of it. Together that was more than the 16 MiB that they leave free.

**Fix.** A donor takes a 256th of what is free, or 64 KiB if that is more, and then looks again. A lock between donors was rejected on paper, since a stopped donor would hold up the rest.

**Cost.** With less than 1 GiB free, the cgroup's files are read more than once for each copy, up to 65 times. That was not timed.

**Left.** This narrows a race and does not close it. Five or more threads that all stall between a look and a step, while others take a whole GiB, could still pass the limit. A cgroup for each donor rules that out.

**Test.** `test_a_refused_allocation_kills_no_donor_of_a_shared_cgroup` in `tests/faults/test_backing.py`.
