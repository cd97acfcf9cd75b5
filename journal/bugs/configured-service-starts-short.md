# Beside a stopped job, a configured reservation is never gathered

**Found by** a model, reading 0.6.0. It was shown only in the cache's simulator.

**How it showed.** A configured reservation was added while a stopped job held the cache. It gave up and began again every 2 s, however much memory the host had. A service that started in between was told that its frames were in hand.

**Cause.** Only `run` and `set` displaced a stopped neighbour for a reservation. `Ledger::change` left what was owed to the next tick, so the run seemed to be gathering nothing.

**Fix.** Any reservation that is owed counts as held up, and so displaces a stopped run if the host has the memory. A run that opens or changes gathers what it is owed at once.

**Tests.** `ConfiguredServiceNeverStartsWithoutItsReservation` and `ConfiguredReservationDisplacesAStoppedNeighbour`, in `tests/cache_sim/ledger_test.cpp`.
