# Every place that could part a page from its holder

## The problem

Eviction [tests for holders](held-pages.md), but three memory calls went round the test: [`MADV_FREE`](bugs/madv-free-loses-reads-into-a-registered-buffer.md),
[`fork` of withheld memory](bugs/fork-parts-a-dontfork-buffer-from-its-holder.md) and [`mremap` over a mapping](bugs/mremap-over-a-mapping-parts-a-page-from-its-holder.md). So we listed them all.

## The rule

A holder that writes has made its page dirty. A dirty page may lose its memory only where Linux would take it too, or after an order of the daemon's has tested it.
A memory call asks for that with `Arena::write_back`, while it holds writes. That one test allows for pins, forks and swap, and needs no `/proc`.

| Place | What it does to a page | Why no holder is parted |
|---|---|---|
| An order to move | Moves it to the staging area, and copies it | Tested there, and moved back if held |
| The same, for a page that is not writable | Copies it in place, and drops it | Tested in place |
| The same, for a page that a fork has shared | Writes to it first | [Examined](held-pages-after-fork.md) before the order |
| The same, for zeros that are filled ahead | Drops it | The program has never been able to reach it |
| An order to drop | Drops a clean page | Nothing holds it for a write. For a pipe, see [`vmsplice`](bugs/spliced-page-misses-a-write.md) |
| `MADV_DONTNEED`, `munmap`, a fixed mapping, a shrinking break or `mremap`, and the destination of a move | Discards it | Linux does the same |
| An allocator's small purge | Zeroes it in place | It keeps its memory |
| `MADV_FREE` | Keeps it, or discards it | Discards only after `write_back` |
| `MADV_PAGEOUT`, and `mprotect` that takes writing away | Writes it back | That is `write_back` |
| `mremap` of far memory, at each stage and on the way back | Moves it whole, or copies it | Copies only after `write_back`, unless every page at the stop is itself a copy |
| `mremap` beside a child, and `mprotect` that closes pages for good | The daemon gives the child a copy | Only the oldest process can have a holder, [but for a race](bugs/mremap-after-fork-loses-a-read.md) |
| The growth of an early mapping | Writes to its first page to learn its protection, and copies all | Tested in place before either, by the evictor's own function, since the daemon knows no local page. If a child still shares one, the kernel moves the mapping |
| `fork` | Shares it | As in Linux, and so not under `MADV_DONTFORK` or `MADV_WIPEONFORK` |
| A new child | Drops clean pages, and withheld ones | They are its own references, and it has no holder yet |
| `fork`, a robust mutex, a futex and `vmsplice` | Write to a page to make it dirty | Linux writes there too, or the page was clean |
| `vmsplice` of a read-only page | Replaces it by a dirty copy | Only after `write_back` |
| An extent that changes stripes | Empties it | It is not in use |

The write to an early mapping's first page came before its test, and was found by making this list. It has no test of its own.

## Tests

`Holder.*` in `tests/programs/behaviour/holder_test.cpp` use a pipe or a registered buffer. `test_calls_beside_direct_reads.py` makes each of the three calls during a real direct read from NFS, in one guest.
