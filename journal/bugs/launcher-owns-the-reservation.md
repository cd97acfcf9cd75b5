# A large launcher owned its service's reservation for good

**Found by:** A model, testing 0.4.0.

**How it showed.** A launcher with 40 MiB started a service and waited. It owned the reservation of 128 MiB. Beside two jobs, the service kept 4 MiB and hit 3-8%.

**Cause.** The first process to grow large enough was the owner until it ended.

**Fix.** An owner yields if it uses under half of the reservation, and all its threads are in `wait4` or `waitid` when a program that the run started first wants the frames. Such a process serves nobody until a child ends.
A program that is first seen while the owner does anything else is a helper, and never takes the reservation from it.

**The first attempt** was undone, because it killed programs. It let any owner yield that had not quite filled the reservation, and gave the frames to the newcomer before the old pages had left their cgroup.
In a cgroup the newcomer now grows only as they leave.

**Cost.** A service of one thread that uses under half of its reservation, and calls `system()` for a larger program, has only unreserved frames until that ends. One more thread of the daemon wakes twice a second.

**Still open** is [a launcher that does more than wait](busy-launcher-owns-the-reservation.md).

**Tests.** `test_a_large_launcher_leaves_the_reservation_to_its_service` and those after it, in `tests/faults/cache/test_kept_reservations.py`, and `test_a_launcher_and_its_service_do_not_overfill_their_cgroup`, in `tests/faults/cache/test_fence.py`.
