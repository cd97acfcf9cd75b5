# Four ways for a small process's heap to stay local in silence (partly open)

**Found by** a model that tested 0.6.0.

**How it showed.** Under a limit of 16 MiB, hundreds stayed local: LuaJIT's heap, a mapping that had once been shrunk, and all of a program that was started with no free descriptor.

**Cause.** LuaJIT hints at the end of its last chunk. The first lies beside libc, so each hint passed for a compiler's wish to be near its code. A shrunk mapping was forgotten whole. A program that could not be examined was taken for one that cannot load the library.

**Fix.** A hint among the early mappings is no such wish. What is left of a mapping is remembered. Only a lasting refusal to examine a program takes the library from it.
A mapping was also forgotten once it had been protected, locked or advised, and `mremap` then grew it locally. Now it is remembered, with its advice on `fork`. The kernel is asked for its protection and lock as it grows, and the far mapping gets all three.

**Still open.** One that was made executable stays local. So do [two more kinds](grown-early-mapping-is-another.md).

**Test.** `Small.AHeapThatHintsAtTheEndOfItsLastChunkBecomesFar`, `Small.SoDoesWhatIsLeftOfOne`, `test_it_keeps_its_protection_lock_and_advice_as_it_grows` and `test_what_it_starts_without_a_free_descriptor_stays_in_the_run`, in `tests/programs/behaviour/test_small_processes.py`.
