# A program cannot be stopped while a thread reads a file into far memory (open for freezers and Landlock)

**Found by** a model, in 0.6.0.

**How it shows.** One thread reads a file into more far memory than the cache has free. After a stop signal, `waitpid` never reports the stop, and the shell's prompt does not return. A frozen cgroup can stay unfrozen in the same way. Another model found that Landlock rules for all threads hang the program for good, since the kernel gathers its threads for that.

**Cause.** The evictor is a thread of the program, and stops first. The reader cannot stop before its write fault is served, and the overdraft in `Faults::find_frame` was only for reads. With a signal pending, the kernel retries the fault without sleeping.

**Fix, in part.** Once an order has lain unfinished for a second, writes may overdraw too. So the call ends if the rest of it fits the run's headroom.

**Cost.** A stopped program can keep that much beyond its quota until it is continued. So can one whose evictor gets no core for a second, until it does.

**Second fix,** for stop signals. A tracer may continue one thread of a stopped process. So when the daemon finds an order unfinished and the evictor stopped, `StopEscort` seizes farfence's threads and lets them run.
Once the program's own threads have stopped, the tracing thread ends, and the kernel stops its tracees again (`__ptrace_unlink`). That also happens if the daemon dies.

Our first version ended whenever an assistant did, and a stop in a read of 64 MiB took up to 8 s. It now took at most 2.8 s in 24 tries, four at a time on four busy cores.
The reader still spins until its call ends, since the kernel does not let it sleep. A thread that takes our threads' name runs on meanwhile too, but a process can already continue itself with a timer.
A signal or an `exec` ends the tracing. A daemon under a seccomp filter does not trace, since the filter might kill it for that.

**Still open** for a freezer, Landlock and `gdb -p`, whose hold on a thread no tracer of ours can lift, in two cases:

- The rest of the call is larger than the headroom. Without that bound, a stopped program could keep 2 GiB for each thread from its neighbours.
- The call needs a page of the unfinished order, which only the evictor can settle. That is our reading of why 3 of 24 runs still hung, when a program read into the same 16 MiB again and again. With new memory, none of 20 did.

An evictor that is a process of its own would not stop with the program. It would be a redesign of attaching, `fork` and every restart, and a freezer would still stop it.

**Tests.** `tests/faults/calls/test_stop_signals.py`, whose case of Landlock is expected to fail. `test_a_program_stops_though_a_thread_is_reading_into_far_memory`, in `tests/faults/calls/test_uncommon_habits.py`, allows 4 s and may still fail on a busy machine.
