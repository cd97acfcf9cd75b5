# As root, a run could not start inside a run

**Found by** a model, testing 0.4.0. The inner `farfence run` said that some thread had a filter that the others lacked.

**Cause.** It is itself a far program, whose evictor confines itself as root. Linux then refuses to add a filter to all threads.

**Fix.** The launcher [asks for the filter](saved-environment-has-no-filter.md), and adds none if it is there. That costs one system call.

The same model saw `farfence doctor` blame a sound host from inside a run. It shares the run's cache there, so no page left. It now says where to start it.

**Tests.** `test_a_run_inside_a_run_starts_and_adds_no_filter` and `test_the_doctor_blames_no_host_for_a_run_around_it`.
