# A refused fork's test waited for its program's last writes

**Found by:** A model, running the fault tests on a crowded machine.

**How it showed.** In `test_a_fork_with_one_donor_left_is_refused_and_does_not_wait_for_ever` the program once reported its refusal, and then did not end.

**Cause,** inferred. Python's exit rewrites about 3 MiB of its heap. With one donor left no changed page may leave, so that waits, as promised, if the cache is full of them.
The failure did not recur at the test's 8 MiB, even on a slow link. At 3 MiB it showed in 3 runs of 3, with status saying that writes wait, and in none of 3 with `os._exit`.

**Fix.** The program ends by `os._exit`. It must still be refused and end, under the same limit and in the same time.
