# A full queue of signals made nudges fatal

**Found by** a model, testing 0.4.0. With `RLIMIT_SIGPENDING` used up, a service died of `SIGSYS` at a page fault.

**Cause.** A nudge was known by its `si_code`. Without room in the queue, Linux delivers the signal as if process 0 and user 0 had sent it.

**Fix.** A thread that has been offered for nudges takes such a signal for one.

**Cost.** That thread also swallows a real `SIGSYS` that looks the same: one that root sends from outside its PID namespace, or that a thread sends while the queue is full.
Asking whether the queue is full would race with whoever fills it, and a wrong answer would kill.

**Test.** `Nudged.TheQueueOfSignalsMayBeFull`, run by `test_nudges.py`.
