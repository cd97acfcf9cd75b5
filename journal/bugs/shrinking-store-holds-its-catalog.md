# A shrinking store held up grants and first writes

**Found by** a model, reading 0.6.0, and then measured on a sparse store in memory.

**How it showed.** A store of 1 TiB with one page in each copy was halved. Listing the copies that must move took 1.1 s, so a store of 2 TiB would take over 2.

**Cause.** `Store::shrink` walked and sorted under the catalog's shared lock, and looked both copies up for each comparison. Grants, frees and first writes need that lock to themselves. Reads and heartbeats do not.

**Fix.** The lock is taken for one copy at a time, and the sort needs none. The whole listing takes 0.09 s.

**Test.** `RequestsDoNotWaitWhileAShrinkingStoreLooksThroughItsCopies` in `src/donor/store/store_test.cpp`.

**Left as it is.** `Store::prepare_to_close` also walks under that lock, in 2.7-3.2 s for the same store. It does so only after damage, and once the donor has stopped serving, so it only lengthens that stop. Full copies were not measured, and take longer.
