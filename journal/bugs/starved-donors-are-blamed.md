# Sound donors that are short of cores are called slow or deaf

**Found** by a model, with [40 hosts and 12 donors on six CPUs](../overload.md): 43 such verdicts in the worst 5 s. **Fixed,** as far as the tests imitate it. The run with 40 hosts was not repeated. Status sent the operator to a firewall or a link that is sound,
and copies could move for nothing. No byte was wrong.

**Cause.** A donor's urgent threads have nice -20 and its bulk threads -9. Short of cores, it answers heartbeats and no trials, which is also what a firewall on its bulk port does.
Its heartbeat says that requests wait unread. That keeps it from being called late, but `Trials::judge_silence` did not ask.

**Why that is not simply asked.** A donor whose bulk threads are stuck for good says the same, and the verdict is what gets it replaced.

**Fix.** A donor that says so, and whose witness does no better, is called deaf only after 30 s instead of 6. Its extra readers also [stop spinning](../donor-threads.md#spinners-and-lighter-threads) while its bulk threads wait for a core.
A starved donor whose peers do well is still gone around, since it does hold up writes. If it answers nothing, status says that it is short of cores or stuck. If it is called slow, status names its processor as a possible cause.

**Tried,** to show it with a small fleet. Up to 12 hosts and 6 donors on one core, beside up to 30 busy loops at nice -20, had donors called late at most. Quotas of 1% and 5% of a core
stop the heartbeats too, so those donors were rightly called silent.

**Test.** `test_donors_whose_bulk_threads_all_lack_a_core_are_not_blamed` in `tests/faults/donors/test_short_of_cores.py`. It passed 20 times of 20. It imitates the starvation, by stopping those threads for 8 s.
`tests/faults/donors/test_one_starved_donor.py` does the same to a lone donor, which used to be called deaf 20 times of 20.
