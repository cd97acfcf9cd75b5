# ZGC did not start if its option was in a file

**Found by** a model that tested 0.7.0. OpenJDK 17 and 21 said "Failed to reserve enough address space for Java heap" under `java @options`, and under `javac -J-XX:+UseZGC`.

**Cause.** Those releases only hint at the addresses that ZGC must have. farfence heeded the hints only if it had seen the option, in the arguments or variables of a program named `java`.

**Fix.** It goes by what the JVM does. ZGC first asks for inaccessible memory at a power of two above 1 TiB. From then on that process's high hints are heeded, and the message about a local heap comes at that moment.

**Cost.** None. Another library in a JVM that asked for such an address would have its high, inaccessible mappings local, with a wrong message.

**Tests.** `test_zgc_runs_and_its_user_is_told_that_its_heap_stays_local`, of whose three cases 0.7.0 fails two, and `test_no_other_collector_is_taken_for_it`.
