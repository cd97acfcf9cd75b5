# One process's forbidden descriptors ended every daemon

**Found by** a model, by reading. We then showed it on 0.7.0 with Landlock, which keeps a daemon from processes outside its domain.

**How it showed.** Each start ended with "cannot take over process", so every program of the host waited.

**Cause.** Any failure to take a process's descriptors counted as a shortage of the daemon's own.

**Fix.** After `EPERM` or `EACCES` the process gets a partition with a blank channel, which is never started. So it keeps its copies and its run, and counts in status and `ok-to-stop`. Status lists a refusal with its pid and the cause.

**Cost.** It waits until the rule is changed and the daemon is reloaded. Until then the host does not repair its copies, as for a stuck process, and its resident pages are not counted in the cache.

**Test.** `tests/faults/hosts/test_forbidden_processes.py`.
