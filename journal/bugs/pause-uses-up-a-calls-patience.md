# A pause of the host daemon got a fork refused, with every donor up

**Found** by a model, which traced a `fork` that a soak had refused with "donors in two failure domains cannot be reached". That run's record was gone, so it may have had another cause.

**How it showed.** A `fork` was waiting for a donor that had just fallen silent. The host daemon was paused for 3.2 s, and the donor returned meanwhile. When the daemon went on, the `fork` failed with `ENOMEM`, in one run of three.
In simulated time an allocation, and the search for room for a fork's clones, failed in the same way.

**Cause.** A call waits 4 s for donors, by the clock. After the pause that time was up, and the call ran before the fleet's thread had heard anybody.

**Fix.** `Standstill` already counted at most a second of any gap between a call's steps. The call's other waits now leave out the same pauses.

**The same words had a second cause.** A `fork` first waits for repair. If that found no room, the message still said that donors could not be reached. It now names the room. Status still counts it under `replicas`.

**Tests.** `PausedDaemonTest` in `src/host/fleet/fleet_test.cpp`, and `test_a_fork_that_waits_in_vain_for_room_to_repair_says_so`. All four fail without the fixes.
