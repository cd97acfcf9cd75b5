# Wrong dates hid an unknown holder from a paused host

**Found** by a model, by reading. A host is [paused](paused-machine-hides-a-holder.md) while an unknown donor takes its last copies and stops. The other donors reboot, and their dates fall behind by as much as the pause. An access then raised `SIGBUS`, although a store had the page.

**Shown** on the real daemons, but with no real pause. All that such a host sees is that every donor has restarted within a few seconds, so the test does just that.

**Cause.** A short gap passed for proof that no rescue had fitted into it, and only clocks said that it was short.

**Fix.** No clock is asked. The list of donors must come from a *witness*, which has run without a break since the host last had the whole list. A donor that has started becomes one when another witness answers a heartbeat that was sent afterwards. The host asks at once, so donors that restart in turn keep the chain.
The host's state names each witness's start, by what donors of 0.6.0 already say.

**Rejected,** on paper. Trusting the list on a donor's disk: it is written some time after a rescue can begin, and a disk can come back from a backup. Either way a clock would have to judge its age.

**Cost.** If all donors restart together and pages are lost, accesses now wait for `farfence forget --force unknown-donors`, however quick the restart. Before, a restart of under 6 s gave `SIGBUS` by itself. Tests that lose pages in that way now give the command.
The first daemon after one of 0.6.0 has no witness until all extents have had two copies for 10 s.

**Tests.** `test_a_gap_that_every_clock_calls_short_proves_no_loss` in `tests/faults/repair/test_rescue_with_few_seeds.py`, and `BlindSpellTest`.
