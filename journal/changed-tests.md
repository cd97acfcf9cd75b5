# A second reading of the tests that changed after 0.6.0

A model that had written none of it read the changes to tests from `3dfa2ce7` to `372f6299`: those in Python in full, where they replaced a line, and those in C++ in part. Its own mends are marked †.
Its runs shared two cores, on a machine of 32 whose load was about 80.

## Are they as strict?

| Test | Verdict |
|---|---|
| `test_long_waits.py` | As strict. It allowed 15 s and one more cause for a while. It allows 5 s again, and one test counts them from the program's last fault. The further cause is accepted only if the kernel shows an unread fault |
| The watchdog's, in `test_daemon_health.py` | As strict. It allowed 60 s for a while. Six reports, at one a second, now stand for the 6 s |
| `test_output_is_native` tries up to four times | As strict. Each try's output is judged, and it tries again only if the job did not miss after the death. Stricter in one way: misses from before the kill had landed no longer count |
| The stuck worker's | As strict. It could skip itself for a while, and no longer can. Its larger cache and its reservation only help to get the worker stuck |
| `test_node_by_node_and_back` | Unchanged in the suite. **Looser** with 0.6.0 as the earlier build: for the host's way back, later programs are ended and the others rest. [The manual](../docs/upgrading.md) asks for the former, and the test also demands the refusal |
| `test_a_new_reservation_is_whole_once_it_is_granted` | **Another subject** than the expected failure that it replaces. It demands that all frames are there at the grant, for three commands, and sets no time for the grant. [The report](bugs/new-reservation-comes-at-the-links-pace.md) says why. Whether 100 ms cover that wait is a reading of the promise, which no test can settle |
| A tracer under a foreign filter has 60 s, for 15 | Stricter. The 15 s only cut short an expected deadlock, and the test must now pass |
| The pinned pages' test has 240 s to fill its memory, for 60 | As strict. That is set-up, and the bound on a fault is unchanged |
| `test_copied_disks.py` searches the whole log | As strict. Only that refusal has those words, and the exit status is still judged |
| The first two of `test_fair_shares.py` | **Were looser:** 20 and 30 s, for 8. They now also bound the work † (below) |
| `test_run_terms.py`, `tenants.py` | As strict. The expected failure is gone, and the crowded cgroup has its size of 256 MiB again. Against 0.6.0 it has another shape, since a reservation must now fit beside local memory |
| `test_repair_of_shared_blocks.py` waits 8 s for spare copies to go, for 3 | **Looser in time,** which no promise names. The amount is as exact, and room that was taken for good still fails it. Its pools are smaller since relatives share no room, and two must now fill the fleet |
| `test_other_threads_allocate_beside_two_long_mprotects` | **Looser:** 2 s, for 1 s, which its neighbours keep. It still tells a wait for a whole call of 2.7 s, but not a stall of 1 to 2 s. We found no count to stand for that time |
| `test_commit_on_touch.py` | Obsolete where relatives shared room. Its successors demand that no child is killed |
| `test_rescue.py`'s host that fails to start; two drains; the lost store's tests | Other set-ups, since fixes took the old ones away. The verdicts are the same or stricter |
| `test_bad_paths.py`, `test_status_cost.py`, `test_privileges.py`, `test_watchdog.py` | As strict, for the new behaviour |
| The rigs attach late | [As users do](tests-attach-late.md). We did not repeat the search for tests that this leaves without a subject |
| The simulator's promises | **Looser** where a third copy gives way to a second, and where lost memory gets no place. Stricter in the recounts, and for three copies with `--commit touch` |

## Work in the place of time

The two tests of fair shares had failed because their programs lacked cores. Their rounds hardly depend on that:

| | Runs | Seconds | Rounds |
|---|---|---|---|
| A job comes down to its limit | 12 | 3.7-5.4 | 5,065-5,928 |
| A newcomer gets 10 MiB | 15 | 5.7-15.1 | 4,858-6,286 |

Each now fails after 11,000 rounds. That is 8 s at the job's best pace in these runs, and 11 s at the newcomer's, which is thus still a little looser. Both passed 24 runs of 24, and both fail with 0.6.0.

We first tried the time until the writer has made room, which ranged from 0.9 to 9.5 s, and the bytes that it sent meanwhile, which ranged from 28 to 135 MiB.

## What could fail by chance

- **`test_so_has_its_child`** was a strict expected failure, but a child takes its AIO room once it has lived a while. With a sleep of 1.3 s in the child it passed, and so failed the suite. It now depends on timing †.
- **Four tests read a node's figures from one status,** which has none if the node was silent for 1.5 s. They now wait for an answer †. This was not seen to happen. About 25 older places do the same.
- **Not changed:** `test_policed_marks.py`, two tests in `test_stalls_beside_bad_links.py` and four in `test_stalls_in_long_calls.py` must now pass, and judge waits by the clock. None failed in 3 to 8 runs each, which says little of one in hundreds.

**Wrong guesses.** Other tests take a refusal from the last line of the host's log, but a copied state and a taken port are refused before any donor is called.
A forgotten donor's expected failure looked like a race with gossip, and showed in 23 runs of 23.

## With the successor, the page of zeros and looking ahead

A second reader went through the tests that those changed.

| Test | Verdict |
|---|---|
| Those that protected pages, or read unwritten ones, to push pages out | As strict. They now use `MADV_PAGEOUT` or a write |
| Those that end or signal a host daemon | As strict, for a daemon with a supervisor. Every test now also fails on a takeover that it did not ask for |
| `test_stuck_processes.py`, `test_long_waits.py` | The same demands, but without a successor, so they no longer run the default |
| `test_assistants.py`, `test_malloc_settings.py` | As strict, for the new behaviour |
| `FirstTouches` in the cache's simulator | **Looser** for dense memory, where one touch in 15 may fault, for one in 64. That is the price of filling less on a guess. Stricter for sparse memory, by a factor of 13 |
| The behaviour cases' limit of 140 s, for 60, and the looks' 240 s, for 30 | **Looser in time.** They are there to end a hang, and judge no wait |
| The soak's donors have 1 GiB, for 512 MiB | As strict: no refusal is excused. With four more recorders than before, forks were refused while a donor drained |
