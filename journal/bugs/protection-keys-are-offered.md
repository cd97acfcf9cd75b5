# Node 20 and Deno were given a protection key that they could not use

**Found by** a model that tested 0.6.0.

**How it showed.** On a processor with protection keys, V8 aborted at its first WebAssembly, and said that it was out of memory.

**Cause.** `pkey_alloc` succeeded, and `pkey_mprotect` of far memory then failed.

**Fix.** With a far heap, `pkey_alloc` fails. Guard regions and `mseal` had the same fault, since a trial on no memory or on a small process's heap succeeded, so those trials fail too.
A raw `pkey_alloc` still succeeds, since static children share the filter. `userfaultfd` and io_uring's list of operations are also left as they are: the first works on shared memory, and users of both must check each call.

**Cost.** With a far heap, no key can be had for local memory either.

**Test.** `Small.IsNeverOfferedWhatFarMemoryLacks`, in `tests/programs/behaviour/early_test.cpp`.
