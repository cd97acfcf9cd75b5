# Another run's third copies took reserved room

**Found by** a model. 0.6.0 has it too.

**How it showed.** Of seven donors, three shared a rack. After a drain and a death, repair put all of one run's third copies back, which filled the last two donors outside that rack. A service with `--reserve-room 88M` then got `ENOMEM` at 20 MiB. Its `fork` was refused too.

**Cause.** Third copies give way only to a stated want, and reserved room stated none.

**Fix.** An allocation or fork that its reserved room covers asks for room as a second copy does, once it has been refused at the highest ceiling. It does not while any host repairs.

A fork was at first still refused. We guessed that it lost the room again, and made it ask until its snapshot ends, but 13 of 20 runs failed. A copy moves together with its clone, so it now also asks for one spare place for each donor.

Keeping the room empty would need no wait. But it would leave third copies missing for a reservation that may never be used.

**Cost.** That allocation waits while the copies are proved and freed, [for as long as that goes on](changed-fleet-voids-reserved-room.md). The other run then lacks some third copies.

**Test.** `test_third_copies_give_way_to_reserved_room` in `tests/faults/repair/test_reserved_room.py`.
