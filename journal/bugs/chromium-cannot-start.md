# Chromium does not start (open)

**Found by** a model that tested 0.6.0.

**How it showed.** Its zygote's children abort. Without the zygote, a reservation of 1.35 TiB is refused, with advice that does not help.

**Cause.** Read, and not confirmed. Those children check that they have one thread. A vast reservation needs the top of the arena, where any earlier mapping that does not fit below the break has been put.

**Tried.** We granted such a reservation as local memory. Debian's headless Chromium, with `--no-sandbox`, still aborted for want of its GPU process. With `--no-zygote` too it ran a script and printed the page, whether the reservation was granted or refused.
So only the zygote stops it. The grant merely put memory outside every quota, and was undone.

**Test.** `test_it_is_granted_as_natively` in `tests/programs/behaviour/test_refused_layouts.py`, which is expected to fail. It shows the second cause.
