# `mprotect` to writable code forgot advice about forks

**Found by:** A model.

**How it showed.** A program reserved addresses, gave them `MADV_WIPEONFORK` or `MADV_DONTFORK`, and made them writable and executable. A child then read the parent's bytes there.

**Cause.** Such a range is replaced by local memory, which did not get the advice.

**Fix.** It takes on the old range's attributes, as the pages of `mremap` do.

**Test.** `WritableCode.KeepsItsAdviceAboutForks`, in `tests/programs/behaviour`.
