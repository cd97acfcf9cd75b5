# A reaped child still counts against `--commit-limit`

**Found by** a model, in 0.6.0.

**How it shows.** A program runs one child at a time, under a limit with room for both. In one run, 30 of 788 forks failed. A rest of 0.3 s after each child avoids it.

**Cause.** The daemon drops a `Charge` only when it has tended the process's end. It waits for that before it refuses for lack of capacity, but not before it refuses for a limit.

**Fix.** An allocation or a fork that is refused for a limit waits for the ends that are due, and is tried again. That alone still failed 5 of 20 runs under load, so an end is now due until no thread of the daemon refers to the process.

**Cost.** Such a refusal can come later while other processes are ending.

**Test.** `test_a_child_that_was_reaped_does_not_count_against_the_limit` in `tests/faults/repair/test_room_of_runs.py`.
