# A daemon that is out of address space can hang up on a new run

**Found by:** A model, looping [another bug's test](last-of-the-address-space.md) on a loaded machine.

**How it shows.** Once in 20,326 starts, `farfence run` failed with "the host daemon hung up" instead of the refusal that names the cause. The daemon lived on. With no limit it did not show in 10,680 starts.

**Cause.** A thread of the door had started with no heap, probably because other mappings took the room after it was checked. Its `bad_alloc` ended in its future, which closed the caller's socket.
We first suspected the kernel, and a descriptor that was closed twice. Catching the exception in the handshake alone did not help.

**Fix.** Such a thread now ends before it takes a caller. On a quiet machine `test_a_daemon_starts_no_thread_in_the_last_of_its_address_space` failed 6 of 59 times before, and 0 of 200 after. The test is unchanged.

In one run of 100, with the rejected fix, the daemon ended. We did not trace that. Its workers and side threads now make the same check, for which no test could be made to fail.

**Donors** had the same gap, and died of `bad_alloc`. The thread that starts their readers answers heartbeats, so it must not wait for them. A reader now reports that it has a heap, and only then gets requests. A further reader or bulk thread that has none ends.

**Cost.** Readers start one after another. After such an end, a donor keeps to the threads of that kind that it has, until it restarts.

**Test.** `Reading.AThreadThatGetsNoHeapIsDoneWithout` in `src/donor/readers_test.cpp`, where a huge stack takes the room after the check. It failed 3 of 3 times before, and 0 of 100 after. On a real donor, three busy cores could not make the load that starts a reader. The bulk threads have no test.
