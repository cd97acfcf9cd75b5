# `make test` failed on Debian 13

**Found by** a model, which ran the tests in a Debian 13 chroot. CI runs them on Debian 12, and only builds on 13. Both failures showed again with Debian 13's glibc 2.41 alone, by `scripts/with-glibc`, and both tests now pass there.

| Test | Cause | Fix |
|---|---|---|
| `test_while_the_kernel_tells_a_paused_daemon_of_a_fork` | That glibc blocks every signal around its `clone`. The library took this for the program's wish, so `SIGTERM` did not end a `fork` that waited for the daemon | It goes by the mask with which the program called `fork` |
| `test_a_breakpoint_may_lie_in_code_that_farfences_thread_runs` | gdb aborts over `break memcpy` in the `farfence` command, even for `--version` | The test sets its breakpoint after that command's `exec` |

Five tests of status and the exporter failed too, probably since that Python stays small. They now attach at once, but have not been run there since.
Two more cannot be judged in a chroot: those of launchers, and of a FUSE mount that is out of sight.
