# A damaged header passed its check, and copies were dropped

**Found by** a model.

**How it showed.** Part of the first header was zeroed in two stopped stores. Forked workers then lost their pages.

**Cause.** The check word covered only the first three fields. The count of records came after it, and the damaged header was copied over the spare.

**Fix.** A second check word, in the last spare word, covers all of a header. The format's version stays, so 0.6.0 still opens the store. Where that word fits in neither header, as 0.6.0 leaves them, the larger of each field counts.

**Cost.** In a store that 0.6.0 wrote last, damage can still undo an operator's `resize`.

**Tests.** `OutlastsDamageToAnyWordOfEitherHeader` and `OutlastsDamageToEitherHeaderOfAnEarlierRelease` in `src/donor/store/store_test.cpp`.
