# A daemon that is out of address space can hang up on a new run (open)

**Found by:** A model, looping [another bug's test](last-of-the-address-space.md) on a loaded machine.

**How it shows.** Once in 20,326 starts, `farfence run` failed with "the host daemon hung up" instead of the refusal that names the cause. The daemon lived on. With no limit it did not show in 10,680 starts.

**Cause.** Unknown. We suspected that the kernel had reported the socket's end before its last message, but a second read found nothing. Reading the code showed no descriptor that is closed twice.

**Test.** It is too rare for an expected failure. `test_a_daemon_starts_no_thread_in_the_last_of_its_address_space` failed so in 2 of 472 loaded runs.
