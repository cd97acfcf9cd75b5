# No program can be started after `seteuid` (open)

**Found by:** A model, testing the clients.

**How it shows.** A process lowers only its effective user or group, and calls `exec`. That fails with `EPERM` and a message.

**Cause.** The kernel then starts the new program in secure mode, where the loader ignores our `LD_PRELOAD`. It would have the run's filter without the library that serves its traps, and die of `SIGSYS`. So `why_not_run` refuses.

**Still open.** In that mode the loader preloads only set-uid libraries from the system's folders. Installing ours so would let any user load it into `su`, so it was not tried.

**Test.** `test_a_program_that_has_lowered_its_effective_group_can_start_another` in `tests/system/test_privileges.py`, expected to fail.
