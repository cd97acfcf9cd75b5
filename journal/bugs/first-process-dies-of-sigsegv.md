# A container's first process dies of `SIGSEGV` when it is refused room (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** The cause was printed, but the status was 139, which reads as the program's own crash. Behind `tini` it was right.

**Cause,** by reading. `speak_and_die` (`kill_notice.cpp`) raises `SIGBUS` again, and counts on never returning. The kernel drops that signal for the first process of a pid namespace, so the handler returns to a null restorer.

**Lead.** No fix has been tried. Exit with status 135 if the signal has no effect.

**Test.** `test_a_first_process_that_is_refused_room_dies_of_sigbus`, in `tests/faults/containers/test_unusual_containers.py`, is expected to fail.
