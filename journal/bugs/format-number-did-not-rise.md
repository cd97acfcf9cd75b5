# Nothing checked that a format's number rises with its layout

**Found by:** A model, checking an upgrade.

**How it showed.** An upgraded daemon once hung its programs, because the channel had changed under the same number.

**Cause.** Raising the number was left to memory.

**Fix.** A test keeps a digest of each format's definitions, without comments, for each release. A changed digest must be recorded, with a higher number than the last release's or with the reason why no byte has changed its meaning.

**Test.** `tests/system/test_layouts.py`, which has [replaced the digests](../rolling-upgrades.md).
