# Another host's stuck program kept a daemon from its first start

**Found by** a model, in the project's own tests. On a busy machine a rig's host daemon had now and then exited with 1 as it started, and no log was kept. Then four clusters at once said "this host has 1 running program(s)", and named the same process, which was none of theirs. It had ended before we could look at it.

**Cause.** A daemon that finds no state looks for programs that still map its channels. A process whose mappings could not be read for a second counted as one, if its address space was large enough for an arena. That is true of every other host's programs on the machine, and of some runtimes.

We had guessed at the trial of the kernel, and then at this search, but 16,000 runs of `--check-config` showed neither.

**Fix.** Such a process counts only if its evictor has this host's channel open, or if that cannot be read either.

**Test.** `test_a_stuck_program_stops_a_first_start_only_of_its_own_host`, on Linux 6.12 in QEMU. On 6.18 it passes without the fix too, since that lists mappings without the lock.
