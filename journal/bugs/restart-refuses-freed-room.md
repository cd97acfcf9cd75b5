# A restarting daemon refused the room of programs that had ended

**Found by:** A model, testing 0.4.0.

**How it showed.** A `malloc` that had waited through an outage got `ENOMEM`, though a job that ended meanwhile had left room enough.

**Cause.** The ended job's record was deleted, and its copies were found only by a listing after the restart was over.

**Fix.** Its copies are released from the record before anybody is served, and a refusal for capacity waits, up to 4 s, for the restart to end.

**Test.** `test_a_restarting_daemon_gives_the_room_of_a_program_that_ended_meanwhile`, in `tests/faults/hosts/test_shortages.py`.
