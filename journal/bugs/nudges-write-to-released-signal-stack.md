# Nudges wrote into a signal stack that the program had given up

**Found by** a model, testing 0.4.0. A service named a signal stack, and later unmapped or reused that memory. It handled no signal, so it was right
natively. With `--reserve` it died of `SIGSEGV`, or 2,696 bytes of its data changed.

**Cause.** A thread stayed nudged on any stack of 32 KiB.

**Fix.** It withdraws before any stack replaces ours, and then sleeps through its misses. See [own-signal-stacks.md](../own-signal-stacks.md).

**Test.** `Nudged.NothingIsWrittenToTheProgramsOwnSignalStack`, run by `test_nudges.py`.
