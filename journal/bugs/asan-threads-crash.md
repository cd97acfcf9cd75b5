# A thread's signal stack was unmapped twice

**Found by** a model, testing 0.4.0. A correct threaded program with the address sanitizer crashed, or got false reports, in the latency class.

**Cause.** At a thread's end the sanitizer unmaps whichever signal stack it finds, which was ours. We then unmapped those addresses again, when another
thread might have been given them.

**Fix.** The program is not shown our stack, so the sanitizer makes and frees its own. If an inline call has replaced ours, we leave it mapped.
Those threads no longer spin. See [own-signal-stacks.md](../own-signal-stacks.md).

**Tests.** `Nudged.AThreadMayFreeTheSignalStackThatItFinds`, and `Nudged.ThreadsLeaveNoStackBehind` for the opposite mistake.
