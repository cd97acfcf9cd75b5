# Reservations that a cgroup could not hold were granted

**Found by:** A model, testing 0.4.0.

**How it showed.** After `set --reserve 200M` in a cgroup of 128 MiB, or a second reservation there, the kernel killed the service.

**Cause.** `set` never looked at cgroups, and a start compared one reservation with the whole limit.

**Fix.** Both add up the reservations in each cgroup. A reservation counts where its run's largest process is, so a helper in a small cgroup of its own refuses nothing.

**Test.** `test_the_reservations_in_a_cgroup_must_fit_it_together`, in `tests/faults/cache/test_run_terms.py`.
