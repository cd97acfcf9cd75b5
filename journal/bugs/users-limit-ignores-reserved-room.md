# A user's job takes the room that their service reserved (open)

**Found by** a model, in 0.6.0.

**How it shows.** With a limit of 256 MiB, a service reserves 192, and the same user's job is granted 200. The service is then refused 128 MiB, although the donors still keep its room.

**Cause,** read from the code and not confirmed. `Charge::check_limits` counts only what is committed. Reserved room counts against the limit only in `Admission::ask_for_room`.

**Test,** expected to fail: `test_a_service_has_its_room_whatever_its_user_has_taken_since` in `tests/faults/repair/test_room_of_runs.py`.
