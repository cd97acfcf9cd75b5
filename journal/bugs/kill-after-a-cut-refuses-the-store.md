# A donor that was killed after a cut refused its own store

**Found by** a model.

**How it showed.** A store in use was emptied, and the donor was killed within a quarter of a second. Every later start said that the file was no store.

**Cause.** Each write extended the file only as far as its own page. So it had neither a store's headers nor its length.

**Fix.** The `SIGBUS` handler restores the whole length first, and taking memory never changes the length.

**Tests.** `AWriteThatMeetsACutChangesTheGenerationAndLeavesAStoreThatOpens` in `src/donor/store/store_test.cpp`.
