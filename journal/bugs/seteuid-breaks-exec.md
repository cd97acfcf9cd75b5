# No program could be started after `seteuid`

**Found by:** A model, testing the clients.

**How it showed.** A process lowered only its effective user or group, and called `exec`. That failed with `EPERM` and a message.

**Cause.** The kernel then starts the new program in secure mode, where the loader ignores our `LD_PRELOAD`. It would have had the run's filter without the library that serves its traps, and died of `SIGSYS`.

**Fix.** It runs [like a static program](../static-children.md#after-seteuid), with a local heap and a message. Under `no_new_privs` it is still refused, since it could gain the real ids.

**Rejected.** In that mode the loader preloads only set-uid libraries from the system's folders. Installing ours so would let any user load it into `su`.

**Test.** `test_a_program_that_has_lowered_its_effective_group_can_start_another` in `tests/system/test_privileges.py`.
