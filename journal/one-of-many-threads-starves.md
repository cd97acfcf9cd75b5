# Open: one of 300 threads waits over a second

**Found** by a model, testing 0.4.0. 300 threads share 1 MiB of cache on a 250 Mbit/s link, beside four busy programs. The longest access takes 1.4 to 2.1 s. No answer is wrong.

**Cause.** Not traced. The program makes about 350 accesses a second, so even a fair queue gives each thread nearly a second. No fix has been tried.

**Test.** `test_each_of_many_threads_gets_its_turn_in_a_small_cache_on_a_slow_link` in `tests/faults/test_stalls.py`, expected to fail.
