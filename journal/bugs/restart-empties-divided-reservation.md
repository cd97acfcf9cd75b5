# A restart of the host daemon drained a divided reservation

**Found by:** A model, testing 0.4.0.

**How it showed.** Four idle workers had 64 MiB reserved and mapped, and 19-28 MiB after three restarts.

**Cause.** A process that was taken over joined as a child of `fork` does, with a demand of 256 KiB and its pages on top of its target. It had almost no part of the reservation, and each frame that it gave back lowered its target again.

**Fix.** Its pages are its allowance and its demand at once. The run kept 67 MiB through three restarts.

**Test.** `test_a_divided_reservation_stays_mapped_through_restarts`, in `tests/faults/cache/test_kept_reservations.py`.
