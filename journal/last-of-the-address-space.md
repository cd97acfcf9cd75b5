# A thread that started in the last of the address space ended the daemon

**Found by:** A model, when `test_a_daemon_that_can_map_no_more_refuses_newcomers_and_serves_the_rest` failed in about one run of ten.

**How it showed.** With its address space limited, the host daemon died of `std::bad_alloc`.

**Cause.** By a backtrace: a relief worker started with room for its stack and no more. `malloc` could map no heap for it, and the buffer for its first write-back could not be had. The first guess, a table that is mapped on first use, was wrong.

**Fix.** The host daemon and donors start a further thread only if its stack and heap fit. Otherwise they make do, as they did when a start failed.

**Test.** `test_a_daemon_starts_no_thread_in_the_last_of_its_address_space`, in `tests/faults/test_host_shortages.py`.
