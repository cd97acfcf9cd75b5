# After `MADV_FREE`, reads into a registered buffer delivered nothing

**Found by** a model that tested 0.7.0. 0.6.1 has it too.

**How it showed.** A program registered a buffer with io_uring, advised it, wrote it again, and read into it. Each read reported success, and the buffer kept its old bytes.

**Cause.** We served `MADV_FREE` as `MADV_DONTNEED`, which unmaps a page whoever holds it. Linux keeps such a page.

**Fix.** The call holds writes, and discards only what [a flush has tested](../no-page-is-parted.md), an extent at a time. An extent with a held page is kept. So is a range of under 4 MiB that has changed pages, since the test would take longer than keeping them.

| Instead | Why not |
|---|---|
| Discard the pages that the channel's bits call clean | The bits lag behind a fault, and miss a page that is on its way back from a test |
| Have the evictor test them in place | It would have to read them, without knowing that they are mapped. It also misses pages that a fork has shared |
| Keep everything | Freed memory would be sent to donors, and would give no room back under `--commit touch` |

A range that reaches the caller's own frames is kept too. At first the call then waited for its own hold, which a model showed with a coroutine that gave back the rest of its stack.

**Cost.** Short ranges that were changed count as data, and are written back if they must leave. A longer one pays a test for each extent with changed pages, and some of those are sent before they are discarded. Like `mprotect`, it then waits if donors take no writes.
These are milliseconds under `--limit 48M`, in three runs each in turn, on 22 cores with a load of 100:

| | 0.7.0 | Now |
|---|--:|--:|
| One call on 16 MiB that were just written | 2-6 | 75-92 |
| Writing and freeing 128 MiB by 64 KiB, twice | 341-470 | 694-846 |

**Tests.** `Holder.ARegisteredBufferOutlastsMadvFree`, `Holder.MadvFreeOfALongRangeDiscardsTheRest` and `test_calls_beside_direct_reads.py`.
