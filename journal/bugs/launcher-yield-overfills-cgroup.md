# A service that called `system()` overfilled its cgroup

**Found by:** a model, testing a fix for [launchers](launcher-owns-the-reservation.md), which caused it.

**How it showed.** The kernel killed the service or its helper.

**Cause.** The waiting service passed for a launcher, and the helper got the reservation before the service's pages had left.

**Fix.** That fix was undone.

**Test.** None of its own. The two tests of launchers are strict, and fail if a launcher yields again.
