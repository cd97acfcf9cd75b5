# A resumed `fork` holds other threads' writes during a repair (open)

**Found** by the simulator. With one donor ailing, an access waited 1.19 simulated seconds.

**Cause.** A fork whose snapshot was called off asks for a second one, and holds other threads' writes meanwhile. That snapshot waits until every extent has two copies again.

**Not fixed.** Letting the writes through would put them into the child's snapshot, and skipping the repair would give the child pages with one copy.

**Test.** None. Seed 5938 showed it in one build, but a seed's course changes with the code.
