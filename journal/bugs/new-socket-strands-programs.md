# A restart with another `socket` stranded running programs

**Found by** a model that tested 0.6.0. The programs were taken over, but their children were killed or waited for ever, and neither `--check-config` nor status said so.

**Cause.** A run keeps the socket's path in its environment. The state did not record it.

**Fix.** The state records it, and another is refused while the state has programs. A state that only 0.6.0 has served has no path, so the first start after an upgrade cannot check.

**Test.** `test_the_socket_changes_only_once_its_programs_have_ended`.
