# A fault waited while every pinned page was tried again

**Found** by a model, testing 0.4.0. A program with a limit of 2,048 MiB pinned 2,112 MiB, and its accesses to other memory took up to 1.9 s.

**Cause.** A fault could overdraw only once the evictor had been refused every page, and pinned pages rejoin the queue all together.

**Fix.** A fault that has waited 50 ms, while orders free nothing, takes one step of overdraft. The longest access then took 0.06 s.
Retrying a slice at a time was considered. It would not help in the first pass, when nobody knows which pages are pinned, and could kill a process before all had been tried.

**Cost.** A pass can take 2.5 MiB of overdraft a second. Once the overdraft is spent, a fault waits for the pass as before.

**Test.** `test_a_fault_does_not_wait_while_every_pinned_page_is_tried_again` in `tests/faults/hosts/test_unrelated_stalls.py`.
On crowded cores its set-up ran out of its 60 s, before anything is timed. The pins exceed the quota, so the last 256 MiB pass through less than 1 MiB of frames, and each batch waits for a core several times.
Beside seven other tests on three cores that went steadily at 2 MiB a second, and the program spent six times as long waiting for a core as running.
Left to finish, it took 173 s, and the longest access then took 0.08 s. So the set-up now has 240 s, and the limit on an access is unchanged.
