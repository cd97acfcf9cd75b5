# Each `exec` of a library user leaked its reservation

**Found by:** A model, testing 0.4.0.

**How it showed.** A service that replaced itself was refused its own reservation at the third time.

**Cause.** Every run was held until its process ended, but the library makes a new token in each program.

**Fix.** Only `farfence run` marks its run as outlasting `exec`. Any other ends with its partition.

**Test.** `test_a_library_user_that_replaces_itself_gets_its_reservation_again`, in `tests/faults/cache/test_run_terms.py`.
