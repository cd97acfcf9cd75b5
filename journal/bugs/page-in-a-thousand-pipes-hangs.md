# A page that gets its thousandth holder just as it leaves can hang the program (open)

**Found by** a model, which followed up [a lead](../leads-on-long-calls.md).

**How it shows.** A program has given a changed page to `vmsplice`. While that page is being evicted, `tee` brings it to over 1,024 places in pipes. If the program then touches the page before it drains them, it waits for ever. It did in 3 runs of 3.

**Cause,** as read. The evictor moves the page away, finds it held, and must move it back. But the kernel now takes it for pinned, and refuses. So `return_held` waits for the holders.
A page that had so many holders earlier never leaves, and [a change of its mapping](held-page-and-mlock-deadlock.md) waits.

**Not fixed.** These ways were only considered.

| Way | Why not |
|---|---|
| Copy it back | Nothing shows whether a holder writes. If one does, that write is lost |
| Move it back with `mremap`, which ignores holders | It replaces the mapping, and with it the registration that keeps absent pages from reading as zeros |
| Test it before it moves too | A holder can come between the test and the move. It would only be rarer, for a second `mbind` in every batch |

**Test,** expected to fail: `test_in_a_thousand_places_just_as_it_leaves` in `tests/programs/behaviour/test_held_pages.py`.
