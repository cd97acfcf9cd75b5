# A page that was dirty at a fork leaves only once the daemon has seen it migrate

## The problem

[The test for holders](held-pages.md) runs after a page has moved. But `UFFDIO_MOVE` refuses a page that a fork has ever shared, until it is written, and that write copies a page that has a holder.
So [a direct read was lost](bugs/held-page-leaves-after-a-fork.md). The question has to be asked before the write, and in place.

We read `migrate_folio_add` and the page map's code, in stored sources and patches from 5.19 to after 6.18, and ran Debian's 6.12 and 6.18, and 7.3.

- `mbind` passes over a page that another process maps, and counts that as success. Only `CAP_SYS_NICE` changes that, which our thread may not have.
- The daemon has that right, but `move_pages` passes over a page that is already on its node.
- A holder that writes can begin only on a page that is the process's alone. So only pages that were dirty at a fork are in doubt, only in the parent, and one clean answer lasts until the next fork.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Test every dirty page before the fork | At 4 µs a page, a fork would take a second for each GiB of changed cache. The pages must also stay protected from the test to the fork, or a read begins in between |
| Copy them for the child at once | Each worker would double the memory |
| Look for signs of a read in flight | We [gave signs up](held-pages.md#testing-always), since none shows an unknown driver |
| `MADV_COLLAPSE`, which counts a shared page's references | In place it stops at the first hole, and a shared page cannot be moved to where there is none |
| Count a shared page as pinned | A parent whose child is idle would be killed at the end of its headroom |
| Make the children drop or copy the page | A stopped child drops nothing, and copies cost a page for each child |
| Let the evictor test each victim in place | An `mbind` for each scattered page, and its answer says nothing of pages that it passed over |
| **Migrate a window, and let the daemon compare frame numbers** | Kept |

The kernel gives a page another frame only if nobody holds it, so a changed number is proof, for each page by itself. Whatever else happens counts as held: a page that is shared, in swap or pinned, or a call that fails.
The evictor reports nothing, and needs no search. The daemon could already read frame numbers. All of it is behind `Examiner`, and one kind of order.

**Pages that a child still maps** stay. Their leaving would free no memory, and the child has a frame or a debt for each. So they give up the parent's frame, which is what their eviction did to the accounts before.
They are write-protected, so that a copy takes a frame again. The daemon looks at 256 of them every 20 to 120 ms, and takes back those that are alone, into a quarter of the free frames.

**A child's** inherited pages need no examination while they have been protected since its birth, even if it forks. Otherwise a parent and its workers would each wait for the other to let go.

## What we got wrong, or nearly

- A new kind of step would have been the natural order. A daemon of 0.6.1 that takes an order over reads an unknown step as a drop, and would call the dirty pages clean. So the order has no steps.
- Each new child inherits the pages that earlier children kept, so a parent that forks in a loop would grow without end. A fork now waits while many are being taken back.
  About one fork in four still slipped through under load, and added some 600 pages. Several in a row once took a process with a limit of 2,048 pages to 5,205. We logged why.
  Mostly an examination had the pages unmapped, and we read "not present" as "still shared". Otherwise a write-back was 2 ms late, which passed for a lack of donors. With both mended, none of 120 forks slipped.
  On four cores beside eight busy loops, the most pages in 30 forks fell from 3,993-4,403 to 3,497-3,599. 0.6.1 kept about 1,750, and could lose a read.
- A parent now evicts for as long as its workers let go, and that starts further evictors. Their time made it seem to run, so it kept its part of a divided reservation for 28 s in place of 10.
  Giving one order at a time helped only on a calm machine. A reading of its time is now passed over while it has such threads.

## Cost

A process that never forks pays nothing. One that does pays a second migration for each page that was dirty at the fork and then leaves, and for its neighbours. The migration resets any `mbind` policy of that range.

A process filled 256 MiB under a limit of 272, forked, and wrote 65,536 new pages at random. These are seconds for the writes, in turn, on 32 cores with a load of 60-90, which hides all but a large difference.

| The child | 0.6.1 | Now |
|---|--:|--:|
| Has ended | 4.6, 16.3, 10.1 | 5.1, 11.1, 14.7 |
| Is stopped | 5.1, 14.6, 12.7 | 4.2, 11.2, 11.3 |

When a child ends, the pages that it shared are no longer freed at once, but at the pace of a write-back. Until then the cache can be overfull by that much.
A child that forks, and is too small to be protected or has been taken over by a new daemon, has the pages that stay [looked for in older processes](bugs/forking-child-keeps-shared-pages.md).
