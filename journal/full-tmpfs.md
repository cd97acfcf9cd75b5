# When another program fills a tmpfs

**Problem.** The host's page tables are sparse files on tmpfs, written through a mapping. An independent check filled that
tmpfs, and the daemon died of `SIGBUS` at the next attach or commit. Nothing was lost, but every program on the host waited.
The donor had backed its pages before use from the start; we had not thought of the host's tables as memory that is promised.

| Option | Cost | When it is full |
|---|---|---|
| Back a whole table at attach | 515 MiB a process | Few processes fit |
| Back an extent's versions at its first write-back | Nothing for memory that is never written | A program that was granted memory waits without end |
| **Back them at commit and at `fork`** | 8 KiB an extent, or 0.2% of what is committed | The call is refused, as promise 4 says |

Only the last was built, since the others break a promise or the target of 48 processes. It took a first `malloc` of 1 GiB from
0.9-1.2 ms to 3.1-3.7; `fork` did not change measurably. A process of over 1 GiB [later took the second](ranges.md#versions), with an account of the room.

Reading a hole of a tmpfs mapping allocates too. A new daemon used to read every extent's entry up to the highest in use, and
mappings are placed from the top, so it allocated 2.5 MiB a process. The record now says which groups of entries are in use.
We rejected `mincore` for finding holes: it calls a swapped-out page absent, and skipping that would forget committed extents.

**A donor's tmpfs.** Writes to such a donor were resent for ever while status said that all was well. Status now names the donor.
We did not make the host replace the copy. Dropping it leaves its old pages with one copy, and a donor that fell silent instead
could no longer be a source for repair. [Ailing donors](ailing-donors.md) later solved both.
