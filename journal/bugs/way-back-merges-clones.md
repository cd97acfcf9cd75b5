# Going back to 0.4.0 made cloned hosts one host

**Found by:** A model, following the manual of 0.5.0.

**How it showed.** A host was made from another's disk image, and the fleet later went back to 0.4.0. The second host's start freed the first one's pages.

**Cause.** A clone keeps the image's `identity.key`. What sets it apart is in a file that 0.4.0 does not read, and 0.4.0 takes a second daemon with one key for a reboot.

**Fix.** The way back in `docs/deploy.md` now empties each host's `identity-dir`. The script that had shown it held with that step.

**Test.** None in this repository, since the loss is in 0.4.0's code.
