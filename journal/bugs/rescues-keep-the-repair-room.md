# Rescues kept the room for repair after a rolling restart

**Found** by a model, testing 0.4.0. Donors were restarted in turn while one host was down, and its rescues filled the room that is kept for repair. After the first real loss, another host's pages stayed single.

**Cause.** A donor may free only a rescue that its host has never heard of, and it kept the list of those in memory. And it freed them only once it was full.

**Fix.** The store [remembers which rescues were never listed](../rescue-by-progress.md), in a word of the owner's record that was unused. A donor frees such a rescue as soon as two other failure domains hold the same pages.
Rescues in a store of 0.4.0 count as listed, and stay until their host returns or is forgotten.

**Cost.** A donor that goes away again has its pages copied again.

**Tests.** `test_rescues_give_their_room_back_when_the_missing_donor_returns` in `tests/faults/repair/test_rescue.py`, and `RescueTest.AThirdCopyGoesUnlessItsHostHasListedIt`.
