# A user's job takes the room that their service reserved

**Found by** a model, in 0.6.0.

**How it shows.** With a limit of 256 MiB, a service reserves 192, and the same user's job is granted 200. The service is then refused 128 MiB, although the donors still keep its room.

**Cause.** `Charge::check_limits` counts only what is committed. Reserved room counts against the limit only in `Admission::ask_for_room`.

**Fix.** A user has one account, in which each run counts with what it has committed or reserved, whichever is more. What lies within a run's reserved room, its own or configured, is never refused for that limit.

**Cost.** A user's jobs get less, by the room that their services have reserved and not used.

**Test.** `test_a_service_has_its_room_whatever_its_user_has_taken_since` in `tests/faults/repair/test_room_of_runs.py`.
