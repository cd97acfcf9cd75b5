# `strace -f` and the evictor waited for each other (partly open)

**Found** by a model that tested 0.4.0. A program that paged under `strace -f` froze within seconds.

**Cause.** strace stops the evictor at each system call. It also reads other threads' buffers with `process_vm_readv`, and then waits if the page needs a frame, or is in the evictor's unfinished order.

**Fix.** Under strace the evictor is made with `CLONE_UNTRACED`. And a read that has waited half a second for a process that stands still may overdraw, which also lets a stopped process be read.
The overdraft alone was our first attempt, and the freeze came back in one run of two.

**Cost.** strace no longer sees the evictor. Each start and `fork` reads `/proc/thread-self/status` once more.

**Still open.** The evictor is traced if the tracer has another name ([gdb-breakpoint-kills-evictor.md](gdb-breakpoint-kills-evictor.md)), if it attaches to a running program, or if it was given `--seccomp-bpf`, since that filter would fail an untraced thread's calls. At first we took any foreign filter for strace's, so it hung in every container. Its command line now decides.
A page that is half evicted can then still freeze both.

A model later showed that an untraced evictor is not enough. strace can stop one thread while it has the turn to drop pages, or holds a range, and then read a buffer that must wait for that thread.
So `strace -f` can hang with any threaded program that frees memory.

**A later attempt.** Under `strace -f --seccomp-bpf`, 4 runs of 4 hung. Each time strace slept in `handle_userfault`, inside `process_vm_readv`, and the evictor and its assistants stood in `ptrace_stop`. So the cure must end strace's read without any thread of the program.

| Way | Result |
|---|---|
| Have `process_vm_readv` fail, so that strace falls back on `PTRACE_PEEKDATA`, which waits for no far page | Tried with a filter on strace: 4 runs of 4 ended within 2 s. But farfence cannot put a filter on a tracer that it did not start |
| Wake the reader, or signal it | By reading, that wait is only killable, and a woken reader faults again |
| Poison the page for a moment, so that the read fails | By reading, strace then resumes the threads at once. One that touches the page gets `SIGBUS`, and the evictor cannot move the page back onto the marker. That trades a hang for a death |
| Serve the page from the daemon | Only the stopped thread knows whether its move has happened, and a changed page's bytes may be only in its hands |

So it stays open. Leaving buffers unread, as with `strace -f -e raw=all`, avoids the read.

**Tests.** `test_a_tracer_that_follows_threads_and_reads_their_buffers` and `test_a_stopped_process_can_be_read` in `tests/programs/behaviour`. `test_such_a_tracer_under_a_foreign_filter` stands for a container. `test_such_a_tracer_with_a_filter_of_its_own` is expected to fail.
