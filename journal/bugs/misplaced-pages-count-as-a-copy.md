# Misplaced pages counted as a copy

**Found** by a model, testing 0.4.0. One body of a stopped donor's store was overwritten by a newer one. It passed audits and scrubs, and
reads hung once the other copy was gone.

**Cause.** A checksum covered the page's offset, but not its body, and an audit accepts any higher version.

**Fix.** The checksum has a salt from the store's identity and the body's index. The ticket would not do, since clones share a body.
Dropping pages that are newer than an audit wants was rejected: a write that overtakes the audit looks the same. Still unnoticed are forged
pages, and newer ones that a partial restore of a stopped store puts back in the same body after it has passed to another copy.

**Cost.** The store's format is 2. Format 1 is taken over in place (`src/donor/store/earlier_stores_test.cpp` has stores that 0.3.0 and
0.4.0 wrote), once it has none of their pages ([why](upgraded-store-has-no-way-back.md)). An earlier release then refuses the store.

**Tests.** `test_pages_in_another_copys_place_do_not_count` in `tests/faults/stores/test_damage_in_use.py`.
