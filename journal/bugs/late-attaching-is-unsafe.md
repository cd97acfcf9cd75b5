# Late attaching went wrong in handlers, sandboxes and children of `vfork` (partly open)

**Found by** a model that tested 0.6.0.

**How it showed.** In eight ways, all with the default options.

| What happened | Why | Now |
|---|---|---|
| A handler that made the process paged broke its heap | The break was half moved | Signals wait while early memory changes |
| A parent hung after its child of `vfork` had loaded a library | The child attached the memory that they share | One function judges every call, and the parent attaches at its next |
| `SIGTERM` did not end a first thread's wait for the daemon | libc blocks every signal around `clone` | The process attaches at the entry of `pthread_create` |
| A process whose sandbox hid the socket waited for ever | A missing socket was taken for a restart | It ends with 126 after 5 s. An absent daemon leaves its socket behind |
| Below a user of the library, calls on the heap gave `EPERM` | The break lies where that filter refuses calls | Such a process is paged at once |
| A constructor that ran before ours crashed in `fork`, and its threads went unseen | Our `fork` had not been set up | libc is whole until we start, and a process with threads is paged at once |
| A filter that forbids `mbind` killed a program in mid-work | The calls were first tried as it became paged | `farfence run` tries them |
| Below Landlock rules that hid the library, every `fork` died of `SIGSYS` | `access` does not meet those rules | The library is opened, and the `exec` refused with the cause |

**Cause.** The rule for attaching lay in several places, and each took something for granted that holds only at a program's start.

**Cost.** Two more system calls for each memory call of a small process. A run whose filter forbids a call of attaching is refused, even if it would have stayed small.

**The calls of attaching.** We forbade each call that the library names, in turn, by an error and by a kill. A program started and died later without `seccomp`, `clone`, `close_range`, `pidfd_open`, `ioctl`, `io_setup`, `io_submit`, `chdir`, `getuid` or `sigaltstack`. `farfence run` now tries those too.
It does not try `exit`, `getpid` or `gettid`, without which no threaded program runs. Nor does it see a filter that a program of the run installs for what it starts: a trial at each `exec` would kill sandboxed helpers that never grow.

**Test.** `Small.*` and the other tests in `tests/programs/behaviour/test_small_processes.py`, and `test_a_filter_that_would_kill_later_kills_at_the_start` and `test_so_does_one_that_fails_a_call_of_attaching`.
A filter that a program of the run installs shows in `test_a_child_that_its_parents_filter_will_stop_is_stopped_at_its_start`, which is expected to fail.
