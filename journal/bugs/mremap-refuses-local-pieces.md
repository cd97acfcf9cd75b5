# `mremap` refuses to grow a local piece at far addresses (open)

**Found by** a model that tested 0.6.0.

**How it showed.** A file inside a reservation cannot grow in place. A mapping of which a part was once writable and executable gives `EFAULT`. Neither call changes anything.

**Cause.** Read, and not confirmed. To the kernel the arena's free pages are taken. The executable part stays local, so `mremap` sees two mappings.

**Test.** `test_it_is_granted_as_natively` in `tests/programs/behaviour/test_refused_layouts.py`, which is expected to fail.
