# A child's shared mapping turned private as it grew

**Found by** a model that tested [the remembering of advised mappings](small-processes-heap-stays-local.md). No release had it.

**How it showed.** A small process gave a mapping `MADV_DONTFORK`, and forked. The child mapped a file in that hole, and grew it. Its writes then never reached the file.
A mapping also lost its lock as it grew, if `mlock` had been given an unaligned address, or if it was `PROT_NONE`.

**Cause.** The child inherited the note of a mapping that it did not have. An unaligned call was taken to fail, but `mlock` rounds down. Far memory without access cannot be mapped locked.

**Fix.** A mapping is forgotten at `MADV_DONTFORK`, as it was before. Dropping the note in the child would keep it far, but a raw `fork` runs none of our code. Any `mlock` counts, and a locked mapping without access stays local.

**Tests.** `test_what_a_child_maps_in_place_of_one_that_it_lacks_stays_shared` and `test_it_keeps_its_protection_lock_and_advice_as_it_grows`, in `tests/programs/behaviour/test_small_processes.py`.
