# A killed program cannot be reaped while a paused daemon traces its evictor (open)

**Found by** a model that tested [the tracing that lets a program stop](program-in-read-cannot-be-stopped.md). 0.6.0 does not trace, and there such a program may never stop.

**How it shows.** A program gets a stop signal in a long `read`. The host daemon is paused before it has stopped, and then the program is killed. Its parent's `wait` returns only once the daemon goes on or dies. No data is at risk.

**Cause.** A traced thread that has died stays until its tracer releases it, and its process stays with it.

**Not fixed.** These ways were only considered.

| Way | Why not |
|---|---|
| Have the kernel release the thread | It always keeps a traced one for its tracer |
| Trace only for a moment | The thread stops again as soon as it is let go |
| Trace from a process of its own | A freeze of the daemon's cgroup would stop that too, and it could outlive the daemon |

**Test,** expected to fail: `test_a_program_that_is_killed_as_it_stops_can_be_reaped_while_the_daemon_is_paused` in `tests/faults/calls/test_stop_signals.py`.
