# `make test` fails on Debian 13 (open)

**Found by** a model, which ran the tests in a Debian 13 chroot. CI runs them on Debian 12, and only builds on 13.

| Test | How it shows |
|---|---|
| `test_while_the_kernel_tells_a_paused_daemon_of_a_fork` | `SIGTERM` did not end the program, in three runs of three. The cause is not known |
| `test_a_breakpoint_may_lie_in_code_that_farfences_thread_runs` | gdb itself aborts at `break memcpy` |

Five tests of status and the exporter failed too, probably since that Python stays small. They now attach at once, but have not been run there since.
Two more cannot be judged in a chroot: those of launchers, and of a FUSE mount that is out of sight.
