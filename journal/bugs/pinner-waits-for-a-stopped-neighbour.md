# A run that pinned pages waited as long as a neighbour stayed stopped

**Found by:** A model, testing [the fix that caused it](pinner-is-killed-beside-a-slow-neighbour.md).

**How it showed.** An idle job that filled the cache got SIGSTOP. A run that then pinned 40 MiB stood still at 25, without a message, until the job was continued.

**Cause.** Every page that was held but not mapped passed for a write-back. So did the pages of an eviction order, which a stopped process never carries out.

**Fix.** A partition reports the pages in its outbox, which leave without the process's help, and a pinner waits only for those. Beside a stopped neighbour it is again killed, with the reason.

**Tests.** `test_it_does_not_wait_for_a_stopped_neighbour`, in `tests/faults/cache/test_room_for_pins.py`. It passes without the fix if the job is stopped straight after its last write.
The stopped neighbour of `PinnerWaitsForAStalledNeighbour...` now has such an order too.
