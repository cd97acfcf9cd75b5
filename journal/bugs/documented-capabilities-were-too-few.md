# With only the capabilities that the manual named, a restart left programs waiting

**Found by** a model. 0.6.0 has it too. The shipped unit and Docker's default set were safe.

**How it showed.** A host daemon with `CAP_SYS_ADMIN` and `CAP_SYS_PTRACE` alone passed its checks, and served an ordinary user's program. After a restart that program hung.
Such a daemon also took a stuck program's unreadable descriptors for none, and so [overlooked it](stuck-stranger-stops-a-first-start.md) at a start without its state.

**Cause.** A process's page map and descriptors in `/proc` are for its own user to read.

**Fix.** The daemon refuses to start without `CAP_DAC_READ_SEARCH` or `CAP_DAC_OVERRIDE`, and the manual names them.

**Test.** `test_a_host_that_cannot_read_other_users_files` in `tests/system/test_start_checks.py`.
