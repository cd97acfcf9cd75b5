# A donor's return started a fork's 40 seconds again

**Found** by a model, looking for what could make the tests of firewalled donors fail by chance.

**How it showed.** Twelve donors answered heartbeats but took no pages. Ten seconds into a `fork`, they were paused for a second, together or in turn. The `fork` failed after 48 and 55 s, where the promise is 40. Allocations kept to 37 s.

**Cause.** There were two. The fork's clock started again whenever an extent had two copies again, and a donor that is heard again brings that about without taking a page.
And a fork that has to wait for repair gives up its snapshot, so that other threads can allocate. Its next snapshot had a new clock.

**Fix.** Only a copy that has become complete counts as progress, and a snapshot carries on with the clock of the wait before it.

**Cost.** A fork fails with `ENOMEM` if donors come and go for 37 s in which none completes a copy for it. It used to wait longer, and might have got through.

**Test.** `test_a_forks_wait_does_not_begin_again_when_such_donors_return_from_a_pause` in `tests/faults/calls/test_waits_in_large_fleets.py`.
