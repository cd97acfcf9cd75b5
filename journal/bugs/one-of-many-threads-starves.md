# Open: one of 300 threads waits over a second

**Found** by a model, testing 0.4.0. 300 threads share 1 MiB of cache on a 250 Mbit/s link, beside four busy programs. The longest access takes 1.4 to 2.1 s. No answer is wrong.

**Cause.** Not found. The program gets about 900 misses a second, steadily, as do the other batch programs. A fair queue would then give each access a third of a second.
These were tried on a busy machine, and none brought the longest access under a second:

| Guess | Trial | Longest, s |
|---|---|--:|
| It shares the root of [the livelock](memcpy-livelock.md) | That fix | 1.4-1.8 |
| A page leaves before its thread has run, and the thread queues again | Such a thread went first. Not kept | 1.3-1.6 |
| The timed access also touches the far heap | A stopwatch with only local variables | 1.0-1.3 |
| The neighbours' start takes the link | The program was started last | 1.0-1.5 |

**Test.** `test_each_of_many_threads_gets_its_turn_in_a_small_cache_on_a_slow_link` in `tests/faults/hosts/test_unrelated_stalls.py`, expected to fail.
