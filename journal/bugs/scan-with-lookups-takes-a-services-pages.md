# Scans with lookups took a service's pages in their cgroup

**Found by:** A model.

**How it showed.** A service of 40 MiB shared a cgroup of 128 MiB with three scans that also read at random. In 25 s it fell from 41 MiB to between 37.7 and 38.8, in 4 runs.

**Cause.** The pages that a scan looks up may be used again, and a cgroup's room for such pages is split evenly, without the controller.

**Fix.** There, a batch scan's reused pages come after those of other runs. The service then kept 39.0 to 40.9 MiB.

**What remains.** A job with more than one lookup in nine fetches is no scan, and has a right to an even share of the cgroup. `--reserve` protects a service from it.

**Test.** `WhatAScanLooksUpComesAfterAServicesPages`, in `src/host/daemon/processes/memory_cgroups_test.cpp`.
