# A donor on a copy of another's store denied its pages

**Found** by a model, testing the fixes for 0.5.0. A donor ran on an old copy of another's store. The first paused and a third rebooted. When the first went on, the program got `SIGBUS` for 96% of its pages, all of which it held.

**Cause.** The host took the twin for the silent donor's new address, and then the donor for the twin's second address. So the census ended without it.

**Fix.** An address that answers with a known store's identity, but in another generation, stays as a donor that has never answered, and holds up the census. Once both have been heard in turn, it never takes the other's place.
If a store turns up under another name, the address that it leaves is waited for too. The test needed that, since no donor that was running had heard the paused one.

**Rejected.** Using the twin as a donor. Its copies have the same ids as the other's, and one of two records with an identity could no longer be found by it.

**Cost.** While a twin runs, accesses to lost pages wait. If it came during the other's pause, so do those to the other's pages, until it is stopped or emptied. A donor that is both moved and renamed has to be forgotten at its old address.

**Test.** `test_a_donor_on_a_copy_of_anothers_store_does_not_deny_its_pages` in `tests/faults/stores/test_backups.py`.
