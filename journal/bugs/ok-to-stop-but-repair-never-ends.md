# `ok-to-stop` said yes, and the repair never ended

**Found by:** A model.

**How it showed.** Three racks had two donors each, and were full. One donor was stopped and repaired, and `ok-to-stop` allowed a second. Up to 92 MiB then stayed single, and writes waited.

**Cause.** The command asked whether some arrangement would fit. But repair moves no other copy out of its way, and the room that was left lay in the rack that had the surviving copies.

**Fix.** With three or more domains left, the donor's copies must fit in the free room outside any one other domain. The hosts' ceiling makes the same assumption.

**Cost.** On a fleet that is over its ceiling, the command can say no to a stop that would have been repaired.

**Later.** A second loss that nobody asked about could end in the same way. [Safe copies now make way](repair-sticks-beside-room.md).

**Test.** `Health.RoomBesideTheSurvivingCopiesJustifiesNoStop`.
