# On Linux 6.12, a program with many holes was killed

**Found by:** a model, reading the code. 40,000 holes need 40,000 mappings natively, which Linux allows.

**Cause.** Without guard marks a hole in far memory is a `PROT_NONE` mapping, so the same holes need 80,000. At `vm.max_map_count`, `munmap` could only stop the program.

**Fix.** A hole that can get no mapping is poisoned through the userfaultfd, and the poison is cleared when the addresses are used again.

**Cost.** A touch of such a hole raises `SIGBUS`, not `SIGSEGV`. The process is at the kernel's limit, so its calls that need a new mapping fail with `ENOMEM`, at half the holes that they would natively.
Poisoning sooner would avoid that, but would change the signal for programs that work today.

**Test.** `test_holes_beyond_the_limit_on_mappings_without_guard_marks` in `tests/programs/behaviour`, with guard marks refused as 6.12 refuses them.
