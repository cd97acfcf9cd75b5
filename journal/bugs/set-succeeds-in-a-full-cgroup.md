# `set --reserve` can report success in a nearly full cgroup

**Found by** a model, when `test_a_run_starts_programs_while_a_set_waits_and_fails` failed once on a busy machine. It is open.

**How it shows.** A stopped job holds 56 MiB of a cache of 64. A shell in a cgroup of 256 MiB keeps starting programs, and `set` raises its reservation to 48 MiB. That should fail. With 178 MiB of local memory in the cgroup, it did in 72 of 72 runs. With 198 MiB, it reported success in 12 of 48.

**Likely cause,** from reading alone. `Admission::await_reservation` waits for the cache and then for the cgroups, and never sees both hold at once. A reservation that its cgroup cannot hold for a moment needs no frames, so the first wait ends. The second ends when the programs' local memory falls again.

The first guesses were that the cgroup had memory to spare, and that the stopped job was displaced for the programs' sake. Neither explains why a fuller cgroup makes it more frequent. The second may explain the one success in 16 runs in a cgroup of 512 MiB, where the reservation just fits.

**To try.** Ask the cache again after the cgroups have answered.

**Test.** The one above, in `tests/faults/cache/test_run_terms.py`. It has the cgroup of 512 MiB, so it rarely shows it.
