# Going back to 0.4.0 could erase rescues

**Found by:** A model, reading 0.4.0. It was not staged with that release's programs.

**Cause.** A donor that has missed a host's reboot records rescues under the earlier boot, and keeps them when it hears of the new one. Boots are random numbers now, and 0.4.0 erases any record whose boot is below its owner's.

**Fix.** In a store of format 1, a rescue's record takes its owner's new boot if that is higher. The record moves to another slot, since a kill could tear one that changed in place. It gets its own boot back when it is shelved.

**Cost.** Only the running donor knows that earlier boot. If the new boot is a twin's, and the donor restarts before the twin frees the rescue, it is destroyed and not shelved.

**Left.** A store with no free slot leaves the record as it is.

**Test.** `EarlierStore.ItsReleaseWouldKeepARescueFromBeforeTheDonorHeardOfAReboot` holds the records against 0.4.0's rule.
