# After a forgotten host's return, another's repair can still lack a little room

**Found by** a model, looping the test of [its fix](forgotten-host-after-a-donors-reboot.md).

**How it shows.** Once in about 65 runs, in the case with a reboot, the other host said that it had no room while 8 MiB of its 88 MiB were single. Whether that would have lasted was not seen.

**Cause.** The returning host got what was left below the latency class's ceiling. If that was all on one donor, each extent got one copy there, and its second then counted as a repair, which passes that ceiling.
Four places on one donor make the 8 MiB that were seen.

**Fix.** While the fleet is overcommitted, an extent with no complete copy gets no room at all. Holding only the second copy to the ceiling would not do, since the first ones alone are in a repair's way.

**Cost.** Such a host waits until there is room for all of its memory, where it used to get a part.

**Tests.** `FleetTest.AForgottenHostTakesNoRoomThatIsLeftOnOneDonorOfAFullFleet`, and `test_a_forgotten_host_that_returns_leaves_the_others_their_room_for_repair`.
