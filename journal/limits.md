# Donors and the memory that they may use

Three donors of 1 GiB, each in a cgroup of 100 MiB, granted 400 MiB and were all killed. A store on tmpfs is charged to
the cgroup that writes it, and cannot be reclaimed. The donor asked only whether the tmpfs had room.

| Option | What it misses |
|---|---|
| Compare the size with the limit at the start | A limit that falls later. Several donors under one limit, as with `farfence up` in a container |
| Also compare each grant with the cgroup's usage | Room that the other donors have promised and not yet written. Usage also counts page cache that could be reclaimed |
| **Also note each donor's claim where the others can see it** | The memory of programs other than donors |

The third was built; the other two were rejected on paper. Donors already kept such a ledger for a shared tmpfs, as
read locks on its root directory. The same locks work on a cgroup's directory and on `/proc/meminfo`, so it took one
class for all three.

The limits are read four times a second and not at each grant, because a grant is on the path of `malloc`.

A limit can fall below what is already granted. The donor cannot take a grant back, so it refuses the writes that would
pass its part of the limit, and hosts keep those pages. Only in that state does a write ask how large the store is.

A host's cache is compared with the daemon's cgroup, although cached pages are charged to the programs that map them.
That is right in a container, which holds both. It is too strict for a unit that limits the daemon alone.
