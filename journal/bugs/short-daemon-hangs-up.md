# A daemon that is out of address space can hang up on a new run

**Found by:** A model, looping [another bug's test](last-of-the-address-space.md) on a loaded machine.

**How it shows.** Once in 20,326 starts, `farfence run` failed with "the host daemon hung up" instead of the refusal that names the cause. The daemon lived on. With no limit it did not show in 10,680 starts.

**Cause.** A thread of the door had started with no heap, probably because other mappings took the room after it was checked. Its `bad_alloc` ended in its future, which closed the caller's socket.
We first suspected the kernel, and a descriptor that was closed twice. Catching the exception in the handshake alone did not help.

**Fix.** Such a thread now ends before it takes a caller. On a quiet machine `test_a_daemon_starts_no_thread_in_the_last_of_its_address_space` failed 6 of 59 times before, and 0 of 200 after. The test is unchanged.

In one run of 100, with the rejected fix, the daemon ended. We did not trace that. Its workers and side threads now make the same check, for which no test could be made to fail.

**Still open,** by reading. A donor's further threads make none. Their starter answers heartbeats, and should not wait for them.
