# Freed pages behind a poisoned hole stayed accessible

**Found by:** A model, testing the fixes for 0.5.0, with Linux 6.12 imitated by a seccomp filter. No release had it.

**How it showed.** Past `vm.max_map_count`, `munmap` of a range with an earlier hole in it left the pages after that hole writable.

**Cause.** `UFFDIO_POISON`, which [stands in for a mapping there](too-many-holes.md), stops at a page that has poison already.

**Fix.** It is repeated from the next page.

**Test.** `test_holes_beyond_the_limit_on_mappings_without_guard_marks`, in `tests/programs/behaviour/test_staged.py`.
