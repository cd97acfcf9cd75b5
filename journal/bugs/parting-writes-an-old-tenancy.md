# A copy's record could name the tenancy before its labels'

**Found by** a model.

**How it showed.** By reading, and then in 3 of 20 runs of a test that races the two steps. After a restart, every page of such a copy would count as damaged.

**Cause.** The record took the new salt under the catalog's lock, and the body just after. A `part` in between wrote the body's old salt over the record.

**Fix.** Both take it under the one lock.

**Tests.** `ACopyThatPartsAsItsTenancyBeginsKeepsItsPages` in `src/donor/store/store_test.cpp`.
