# A small process's child left the run in silence after `setegid`

**Found by** a model.

**How it showed.** Its heap was local, without the message that the manual promises.

**Cause.** The loader ignores the preload library while the ids differ, and only a paged process said so.

**Fix.** A small process says so too.

**Test.** `test_what_it_starts_after_setegid_does_not_leave_the_run_in_silence`, in `tests/programs/behaviour/test_small_processes.py`.
