# Threads that shared a signal stack crashed in the latency class

**Found by** a model, testing 0.4.0. Two threads named one static buffer as their signal stack, as a simple crash handler does, and died of `SIGSEGV`.

**Cause.** Both threads' nudges put their frames at one address, so one could resume with the other's registers.

**Fix.** A thread with a stack of the program's is not nudged. See [own-signal-stacks.md](../own-signal-stacks.md).

**Test.** `Nudged.ThreadsMayShareASignalStack`, run by `test_nudges.py`.
