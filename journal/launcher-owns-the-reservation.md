# A large launcher owned its service's reservation for good (open)

**Found by:** A model, testing 0.4.0.

**How it showed.** A launcher with 40 MiB started a service and waited. It owned the reservation of 128 MiB. Beside two jobs, the service kept 4 MiB and hit 3-8%.

**Cause.** The first process to grow large enough is the owner until it ends.

**Tried, and undone.** An owner yielded if it has not filled the reservation, a program that the run started wants frames, and all its threads are in `wait4` or `waitid`. Such a process serves nobody until a child ends, and may then be the owner again. The service has 128 MiB and hits 100%.

**Why it was undone.** A model that tested it found that it killed programs. A reserved service in a cgroup called `system()`, and was taken for a launcher. Its helper was given the reservation's frames before the service's pages had left, and the kernel killed one of them, in 4 runs of 4. That was worse than this bug.

**What it never covered.** A launcher with an event loop or other threads keeps the reservation. By sizes and processor time it looks just like an idle service that has started a large helper, and that service must keep its pages.

**Tests,** expected to fail: `test_a_large_launcher_leaves_the_reservation_to_its_service` and `test_so_does_a_launcher_that_has_another_thread`, in `tests/faults/test_kept_reservations.py`.
