# A thread that started in the last of the address space ended the daemon

**Found by:** A model, when `test_a_daemon_that_can_map_no_more_refuses_newcomers_and_serves_the_rest` failed in about one run of ten.

**How it showed.** With its address space limited, the host daemon died of `std::bad_alloc`.

**Cause.** By a backtrace: a relief worker started with room for its stack and no more. `malloc` could map no heap for it, and the buffer for its first write-back could not be had. The first guess, a table that is mapped on first use, was wrong.

**Fix.** The host daemon and donors start a further thread only if its stack and heap fit. Otherwise they make do, as they did when a start failed.

**A second cause.** The new test still failed once in a full run, and in 11 runs of 72 on a loaded machine. Backtraces showed small allocations failing in two threads that had been idle since the start.
`malloc` maps a thread's heap only at its first allocation, and by then there was no room. Each named thread now makes one as it begins.
That left 2 failures in 272. In one, a command's thread had no heap, probably since the limit was lowered just as it started, and its exception ended the daemon. Such a command now fails instead. The other was [a hung-up connection](short-daemon-hangs-up.md), as was the only failure in 200 more runs.

**Test.** `test_a_daemon_starts_no_thread_in_the_last_of_its_address_space`, in `tests/faults/hosts/test_shortages.py`.
