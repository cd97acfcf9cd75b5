# A forked child once read wrong pages (open, not repeated)

**Found by:** A model, in one of 13 recorded runs under faults, which together made 21,000 forks.

**How it showed.** One child of a program that takes snapshots read five bad pages: one of zeros, one stale, two wrong and one torn. Donors were swapping addresses and restarting, and one store had been truncated. The child's host daemon had not been restarted.

**Cause.** Unknown. The raw record was deleted, and a fault of the checker is not ruled out. A donor cannot give an old version unnoticed, so the child's table or its dirty pages are the first place to look, above all [their new protection](guarded-pages.md).

**Test.** None yet.
