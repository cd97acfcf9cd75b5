# `mremap` lost a direct read

**Found** by a model that tested 0.4.0. A buffer moved while `io_submit` was filling it, and kept its old contents.

**Cause.** Pins were looked for only in a process that had an io_uring ring or `VmPin`. Otherwise a page that refused to move was copied, and the device wrote to the old one.

**Fix.** No dirty page is ever copied. One that neither moves nor can be written back is tried for 13 ms or more; then the pages that have gone are put back, and the call gives `EBUSY`. The special case for rings has gone.
The daemon's answer to a flush now says how many pages stayed. The bits that were used before are clear while a stuck page is being tried again, so they could miss a pin.

**Cost.** A dirty page that cannot simply move, as after a `fork`, is written back before it is copied.

**Test.** `MremapDuringDirectRead.KeepsTheReadOrFails` in `tests/programs/behaviour`.
