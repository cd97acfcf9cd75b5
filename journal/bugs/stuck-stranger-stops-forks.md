# Any stuck process on the machine stopped every job's `fork`

**Found by** a model that tested 0.6.0, in QEMU. A process that had nothing to do with farfence held the lock of its address space. Once any run had ended, jobs' forks hung, and so did `farfence top`.

**Cause.** At a run's end, the thread that tends births read `/proc/PID/environ` of every process, which waits for that lock. Five other places read processes' mappings or command lines in the same way.

**Fix.** All go through `look_into`, which [leaves a stuck process behind](../stuck-processes.md). The ends of runs have a thread of their own.

**Cost.** Each such search starts a thread. A small process that is stuck for a second, just as its run's last other process ends, is not seen, so the run ends and is admitted again when that process grows.

**Tests.** `test_stuck_processes_hold_up_no_fork_command_or_restart`, which fails on 0.6.0, and `side_thread_test`.
