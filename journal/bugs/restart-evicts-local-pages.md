# A restarted daemon evicted local pages

**Found** by a model that tested 0.4.0. A stack or a code buffer that had been mapped over far addresses read as zeros after a restart of the host daemon.

**Cause.** A new daemon adopted every mapped page of a committed extent. `UFFDIO_MOVE` needs only its destination registered, so such a page left, and nothing brought it back.

**Fix.** The channel marks *foreign* pages. A new daemon adopts a page only if it is not foreign, and an earlier daemon had marked it as used or the process is just putting it there.
The mark alone would not do: a child of `fork` sets its marks only after it has joined.

**Cost.** 32 KiB of channel for each GiB of such mappings. Replacing one in a committed extent takes a call to the daemon.

**Test.** `test_a_new_daemon_leaves_local_pages_alone` in `tests/programs/behaviour`, for a parent and its child.
