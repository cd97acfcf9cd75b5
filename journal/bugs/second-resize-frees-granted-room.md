# A second `resize` could free room that was granted

**Found by** a model.

**How it showed.** By reading, and then in a test: a store with four copies shrank to one slot.

**Cause.** A step of shrinking checked the copies against the size at its start, and cut to the size at its end. Unwritten copies have no body to stop it.

**Fix.** The cut keeps all granted room, counted under the same lock.

**Tests.** `ASecondResizeDoesNotShrinkItBelowWhatIsGranted` in `src/donor/store/store_test.cpp`.
