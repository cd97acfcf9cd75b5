# A daemon that could map no more hung, and a donor out of threads aborted

**Found by:** A model, by reading 0.4.0.

**How it showed.** With its address space limited, the host daemon never answered a new program. A donor under load died when it could not start a thread.

**Cause.** `std::bad_alloc` unwound through an account's destructor, which took a lock that its thread held. The donor did not catch `std::system_error`.

**Fix.** The lock is let go first, and the newcomer is refused with the cause. The donor makes do with the threads that it has.

**Test.** `test_a_daemon_that_can_map_no_more_refuses_newcomers_and_serves_the_rest` and `test_a_donor_that_can_start_no_thread_makes_do`, in `tests/faults/hosts/test_shortages.py`.

The donor's test needs four cores to show anything, since with fewer a donor has only one bulk thread.
