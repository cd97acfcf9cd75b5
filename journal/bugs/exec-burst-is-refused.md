# A burst of new programs was refused

**Found by:** A model, testing the fixes for 0.5.0. 0.4.0 has it too.

**How it showed.** 1,500 processes of one user called `exec` while the host daemon was paused for 3 s. When it went on, 234 ended with "too many of your processes are attaching at once".

**Cause.** The daemon takes callers from its queue faster than their handshakes end, and refused a user's 513th. After `exec` there is no old program to return an error to.

**Fix.** The daemon answers that it is busy, and the caller tries again every 100 ms. The caller now reads an answer even if the daemon has hung up without reading the greeting, which the kernel reports first.

**Test.** `test_a_program_waits_its_turn_behind_a_burst_of_its_users`, in `tests/faults/hosts/test_isolation.py`.
