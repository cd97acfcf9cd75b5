# One of 300 threads waits over a second (open)

**Found** by a model, testing 0.4.0. 300 threads share 1 MiB of cache on a 250 Mbit/s link, beside four busy programs. The longest access takes 1.4 to 2.1 s. No answer is wrong.

**First guesses.** The program gets about 900 misses a second, steadily, as do the other batch programs. A fair queue would then give each access a third of a second.
These were tried on a busy machine, and none brought the longest access under a second:

| Guess | Trial | Longest, s |
|---|---|--:|
| It shares the root of [the livelock](memcpy-livelock.md) | That fix | 1.4-1.8 |
| A page leaves before its thread has run, and the thread queues again | Such a thread went first. Not kept | 1.3-1.6 |
| The timed access also touches the far heap | A stopwatch with only local variables | 1.0-1.3 |
| The neighbours' start takes the link | The program was started last | 1.0-1.5 |

**One cause, mended.** Pools for each class changed nothing, since the wait is for a frame. A trace of every served fault showed that two thirds of the frames went to threads with right of way.
A thread that came back for one page kept its turn for 16 faults, though it had long gone on. A fault on a new page now ends the turn. In six runs on a busy machine the longest access took 0.71-0.99 s, against 1.00 and 1.17 in two runs just before.

**What is left.** The link gives the program 650-1,000 frames a second, so a fair wait is 0.3-0.45 s. A timed access can also miss on the heap, and then waits twice. That is too near the test's second to call it fixed.

A later trace of every fault, on a busy machine, showed the threads served in turn. Once its four neighbours were running, the program got about 300 frames a second, which is near its share of the link. About 260 faults were waiting,
so a fair wait is 0.9 s. No order of the queue can keep that under a second: it would take more of the link. The test failed in 10 of 12 runs there.

More of the link was tried too: a job whose oldest fault had waited 200 ms for a frame got twice a job's weight for its write-back. It made no clear difference on four busy cores, and was not kept.

| Longest access, s | As it is | With that weight |
|---|--:|--:|
| The test, five runs | 0.40-0.47 | 0.37-0.50 |
| At 100 Mbit/s, three runs | 0.70-1.22 | 0.61-1.18 |
| With 1,000 threads, three runs | 3.9, and two runs gave no figure | 3.4-4.1 |

With 1,000 threads, about 600 faults waited and 400-1,200 were served in a second. The oldest had waited 1 to 2.7 s, which is about twice what a plain queue would give. Some thread had right of way throughout, which may explain that.

**Test.** `test_each_of_many_threads_gets_its_turn_in_a_small_cache_on_a_slow_link` in `tests/faults/hosts/test_unrelated_stalls.py`, expected to fail.
