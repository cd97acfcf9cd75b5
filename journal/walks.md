# No walk holds up a fault

## The problem

`mmap`, `munmap` and `fork` each walked a whole process under the lock that faults need. A fork also held other threads' writes until the daemon had entered all the child's pages.
A new daemon took processes over one by one, and read every page's version.

## The changes

| Change | Why |
|---|---|
| Each call has a cursor and a budget, and rests for 50 µs between steps | The lock is not fair, so a step that followed at once could take it again. Eviction runs in the rests |
| No grant is sent until all of a call's copies are placed | Otherwise a hopeless request would take the fleet's room for a moment. Several small commitments in a row were rejected for that, and since a restart would forget which to undo |
| A child's versions are copied while eviction goes on, and then follow the parent's | To copy changed extents again would never end for a random writer |
| Long ranges with no resident page are `MADV_WIPEONFORK` during a fork | The kernel copies even empty page tables. With 4 GiB written and 256 MiB resident, `clone` fell from 17-19 ms to 10-13 |
| The daemon sizes its table of descriptors at its start | A first striped fork took 38 ms, of which the kernel worked 7. The table had to double, which waits for an RCU grace period |
| The parent goes on once the child is enrolled | Its channel then has the outbox and the `used` and `guarded` bits, so any daemon could take it over |
| Those bits are copied or kept, and a flag says whether a page was ever lost | Neither a child nor a new daemon reads the versions |
| Processes are taken over side by side | Only relatives need an order |
| Resident pages are found by `PAGEMAP_SCAN` | Reading the page map was most of a takeover's processor time |

## Figures

Another thread's longest stall, in ms, on 10 cores of a busy AMD guest, donors included. The rows of 100 GiB had unbacked donors, and that memory was not written.

| Event | Before | After |
|---|--:|--:|
| `munmap` of 4 GiB, written (`bench stalls`) | 24 | 1.2-1.4 |
| `fork`, the same | 43 | 14 |
| `mmap` of 100 GiB | 282, 318 | 3.9, 4.6 |
| `munmap` of that | 84, 91 | 1.6, 1.8 |
| `fork` with that | 271, 303 | 12, 16 |
| `fork` with 1 GiB resident and dirty | 65-189 | Up to 52, where Linux alone takes 44 |
| A restart under 12 services with 1.4 GiB resident each, for the last of them | 923-1,083 | 360-390 side by side, and 233-262 with the search |

The calls themselves take longer: 379-432 ms for that `mmap`, against 322-374, and 116-136 ms for that `munmap`, against 86-92.

## What guards the copy

With a child's versions made not to follow its parent's, all five tests of `page_table_test` fail, and 129 of the simulator's first 500 seeds. The fault test of a large fork did not notice.

## What still grows

No thread can fault while the kernel copies a fork's page tables, so 20 ms cannot hold beyond about 400 MiB resident on this guest. While donors clone, no page leaves, so a write that needs a frame waits, and reads have 4,096 frames of overdraft.
A new daemon still enters all of a process's resident pages before it serves that process.

One run of `bench stalls --size 4G` shortly before 0.6.0, on ten cores of a busy guest, gave a stall of 11.8 ms in `fork` and 3.4 in `munmap`. There is still no figure for 16 GiB, whose donors take about 80 GiB.
