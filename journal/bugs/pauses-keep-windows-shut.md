# On a network that pauses, many programs write more slowly than with 0.6.1 (open)

**Found** in a trial [on separate machines](../calm-on-separate-machines.md#the-windows-open-too-slowly), which has the figures and what was tried.

**How it shows.** If packets are now and then held up for 8 ms or more, 36 programs on a host write at as little as a third of 0.6.1's rate, and the daemon spends two or three times as much on each page.

**Cause.** A donor's window is divided among all the host's busy processes, but grows only by the pages of those that use that donor. So each pause halves it before it has grown back.

**Leads.** Quicker growth restores the rate, but overloads a donor that is behind. It could be kept for the time just after a pause on the way, which was not tried.

**Test.** `test_a_window_that_one_of_many_programs_uses_soon_opens`, in `tests/scale/test_scale.py`, shows the slow growth in simulated time.
