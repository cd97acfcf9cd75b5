# Changed pages were lost when a whole batch moved uncounted

**Found by** a model that tested 0.6.0 on Debian's Linux 6.18 and 7.0.

**How it showed.** With healthy donors, a page raised `SIGBUS`. If the host daemon had restarted meanwhile, it read its old contents.

**Cause.** We took `EEXIST` to mean that [one page had moved uncounted](../uncounted-moves.md). Those kernels do it to a batch. The others came back only if the evictor tried each again, and it passed over any that a thread had since locked, protected or put a robust mutex in. They went with the staging area.

**Fix.** Before the staging area is emptied, every page that is said to have stayed is moved back, whatever the kernel had said. If its mapping refuses that, its place must show zeros.

**Other counts and errors,** against the source of Linux 6.12.124:

| Use | Finding |
|---|---|
| A move into far memory, for `mremap` | An `EAGAIN` in the middle of an uncounted batch left the count short. It now goes on to the first page that has not come |
| Clean pages that leave by a move, with the library alone | One that had left uncounted, and was then locked, was said to have stayed. All such pages are now dropped |
| `UFFDIO_COPY`, `UFFDIO_POISON` | Their counts are exact, and every caller goes by the count before the error |
| `UFFDIO_WRITEPROTECT` | It changes no page if it fails |

**Cost.** One more call for each changed page that stays.

**Tests.** `test_no_page_of_an_uncounted_batch_is_lost`, on Linux 6.18, where 0.6.0 failed within five seconds. `PageRemoverTest.BringsBackAnUncountedBatch*` and `MovePages.CountsAWholeUncountedBatch` act the kernel's part.
