# After a forgotten host's return, another's repair can still lack a little room (open)

**Found by** a model, looping the test of [its fix](forgotten-host-after-a-donors-reboot.md).

**How it shows.** Once in about 65 runs, in the case with a reboot, the other host said that it had no room while 8 MiB of its 88 MiB were single. Whether that would have lasted was not seen.

**Cause.** Not confirmed. The returning host gets what is left below the latency class's ceiling: one extent in each of 45 runs that passed. By reading, once an extent has one complete copy, its second counts as a repair and may pass that ceiling.

**Why it is open.** It did not show again, and no fix was tried.

**Test.** `test_a_forgotten_host_that_returns_leaves_the_others_their_room_for_repair`, an expected failure that depends on timing. It still fails outright if the host fills the donors.
