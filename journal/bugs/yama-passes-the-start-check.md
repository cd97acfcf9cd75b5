# A host that Yama shuts out passed its checks

**Found by** a model, comparing the checks of a start with the kernel's source.

**How it showed.** With `kernel.yama.ptrace_scope = 3`, `--check-config` passed and the daemon started, though it could take no program's descriptors.

**Cause.** The check called `pidfd_getfd` on the daemon itself. `__ptrace_may_access` lets a process at itself before it asks any security module.

**Fix.** The check takes a descriptor from a child, and names the setting if that fails. Scopes 1 and 2 ask only for `CAP_SYS_PTRACE`, which a start checks already.

**What is left.** A module that judges by labels, such as SELinux, may allow the child and refuse a program.

**Test.** `test_a_host_that_yama_keeps_from_other_processes` in `tests/system/test_start_checks.py`, in a guest with Linux 6.12.
