# Sound donors that are short of cores are called slow or deaf

**Found** by a model, with [40 hosts and 12 donors on six CPUs](../overload.md): 43 such verdicts in the worst 5 s. **Open.** Status then sends the operator to a firewall or a link that is sound,
and copies may move for nothing. No byte was wrong.

**Cause.** A donor's urgent threads have nice -20 and its bulk threads -9. Short of cores, it answers heartbeats and no trials, which is also what a firewall on its bulk port does.
Its heartbeat says that requests wait unread. That keeps it from being called late, but `Trials::judge_silence` does not ask.

**Why that is not simply asked.** A donor whose bulk threads are stuck for good says the same, and the verdict is what gets it replaced.

**Tried,** to show it with a small fleet. Up to 12 hosts and 6 donors on one core, beside up to 30 busy loops at nice -20, had donors called late at most. Quotas of 1% and 5% of a core
stop the heartbeats too, so those donors were rightly called silent.

**Test.** `test_donors_whose_bulk_threads_all_lack_a_core_are_not_blamed` in `tests/faults/donors/test_short_of_cores.py`, an expected failure. It imitates the starvation, by stopping those threads for 8 s.
