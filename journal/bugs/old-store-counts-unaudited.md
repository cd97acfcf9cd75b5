# A donor's old pages counted as checked without an audit

**Found by** a model, in 0.7.0. 0.6.1 does not have it.

**How it showed.** A donor came back with an older store, and the host heard another donor again just afterwards, as at the end of a cut of two seconds.
Status showed nothing unchecked, and `ok-to-stop` agreed. One donor's loss then took up to a quarter of a program's pages.

**Cause.** `ExtentMap::catch_up` judged an extent's copies one at a time, after the walk had moved past it. The first copy's change of health recorded a check of all of them, under the donors' *new* generations.
The second was then doubted, but the record matched, so it counted again. The next daemon believed that record too.

**The same mistake elsewhere.** A child of `fork` has a view of its own. If that had a restart which the parent's lacked, a clone of the parent's doubtful copy counted as checked. We found that by reading, and a unit test shows it.

**Fix.** Each copy bears the generation in which it was judged, and a clone starts with its original's. The record is a hash of those, and not of the view, so no order of steps can record a check under another generation.
One function, `follow_generations`, moves a copy on, and doubts it in the same step. It also runs before a grant or a write is entered.
A running daemon compares generations exactly, and clears the record when one changes. Only a new daemon's first news of a donor is compared with the hash, which now has 64 bits.

The hash is in a new field, with a new bit in `kept_up`. So nothing that 0.7.0 recorded is believed, and 0.7.0 believes nothing of its own after a later daemon has run.

**Considered.** Swapping two steps of `catch_up` mends the case, but leaves the clone, and the next change of order would bring it back. Recording the generations themselves takes 32 bytes, and the record has 16.

**Cost.** The first daemon after an upgrade, or after going back, audits every written copy, as every daemon of 0.6.1 did. The daemon needs 8 KiB more for each GiB that is committed.

**Tests.** `test_an_old_store_returns_as_the_host_hears_the_other_donors_again` raised `SIGBUS` in three of three runs on 0.7.0. `ExtentMapTest` has the order and the clone.
The simulator now asserts after every step that each copy which counts has every page that relies on it. Its seeds from 18,000,000,000 on return old and damaged stores beside cuts, pauses and drains.
15 of 80 caught the bug. Its first 100 ordinary seeds did not, even with that assertion: they seldom put two pieces of news into one look at an extent.
