# `realloc` of a table that was only read emptied a reservation, and got programs killed in their cgroups

**Found by** a model that tested 0.7.0. With 32 MiB reserved, none of 24 MiB of data was left in memory after a table of 512 MiB had grown. In a cgroup of 256 MiB, 8 of 12 programs were killed as they filled such a table.

**Cause.** `mremap` moves the kernel's page of zeros like any resident page, and `Calls::take_in` gave each a frame. So the table streamed through the cache.
The zeros that stayed had frames but no memory, so the cgroup's account overlooked as much local memory, and later writes took memory without a fault.

**Fix.** `take_in` asks the page map which pages are zeros, and enters them as a read does: it protects them, and looks again in case one was written meanwhile. A daemon that takes over in the middle of a move keeps them as zeros too.
This is in the daemon, so it holds for programs that are running already.

**Cost.** One search of the page map for each piece that `mremap` moves, of up to 4 MiB, and two more calls for each run of zeros.

**What is left.** A daemon that takes over just as a piece has been moved gives that piece frames.

**Looked at too.** A read shows zeros for its empty neighbours, and beside a read-only mapping those may be free pages. They stay inaccessible: a free page either lies in a `PROT_NONE` mapping or bears a mark, and `UFFDIO_ZEROPAGE` replaces no mark.
On Linux 7.3, none of 12,000 holes in a read-only mapping could be read afterwards. No older kernel was run. The source of 2023 already required `pte_none` there.

**Tests.** `tests/faults/calls/test_moved_zeros.py`.
