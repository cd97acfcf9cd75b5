# With two racks, a drain spent the room for repair

**Found by:** A model.

**How it showed.** One of two racks of four donors had one drained, and then lost another. 48 MiB stayed single, and writes waited.

**Cause.** The ceiling for the fleet's total overlooked that the smaller rack must hold a copy of everything.

**Fix.** The total must also fit outside the widest domain, after the loss of any donor there. The first attempt applied the fleet's safe fill to the smaller rack. An existing test showed that this refused a drain needlessly.

**Test.** `Health.ADrainLeavesTheSmallerOfTwoRacksItsRoomForRepair`.
