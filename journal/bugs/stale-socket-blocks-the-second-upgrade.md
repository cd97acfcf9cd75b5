# After a return to 0.6.0, a host could refuse its programs' own socket

**Found by** a model, in the fix that keeps a host's socket while programs use it.

**How it showed.** A host went back to 0.6.0, changed its `socket` there and started a program. The later release then refused to start, and named the first socket.

**Cause.** 0.6.0 does not know the field, and so leaves it as it was.

**Fix.** The field does not count if 0.6.0 was the last to use the state.

**Test.** `test_the_recorded_socket_does_not_count_after_a_release_that_records_none` in `tests/faults/hosts/test_hindered_starts.py`. It writes that release's number into the state.
