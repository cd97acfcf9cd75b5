# A paused virtual machine did not wait for an unknown holder

**Found** by a model, by reading, and shown by another. A host is paused with all its clocks through [the steps that hide a last holder](unknown-last-holder-is-not-waited-for.md), and an access raises `SIGBUS`.
The daemons were real. The pause was simulated by a time namespace, which sets the next daemon's monotonic and boot clocks back.

**Cause.** Only the host's clock measured the time for which it was out of touch.

**Fix.** A donor's answer has its date, and the host's state keeps the latest that it had heard when a donor last vouched for the list. A donor vouches only if it started soon enough by both measures. The host's own date is not used.

**Rejected,** on paper. Trusting only a donor that has not restarted, which would make every quick reboot of a small fleet wait for an operator. Noticing that a donor's uptime is longer than the host's clock allows, which misses a newcomer, and a host that wakes as the donors start.

**Cost.** Eight bytes in each answer. A new donor whose date is ahead raises the doubt until an older one next answers.

**Since then,** a unit test showed that one donor whose date was far ahead switched the check off, because the latest date was kept. Each donor is now measured against its own earlier date, a newcomer against the last one heard, and a jump either way raises the doubt.

**Left.** If the donors' dates are wrong too, by as much as the pause, nothing shows it. So [witnesses](wrong-dates-hide-a-holder.md) have since replaced both clocks.

**Tests.** `test_a_last_holder_that_nobody_remembers_is_waited_for`, by a host whose clocks were paused, in `tests/faults/repair/test_rescue_with_few_seeds.py`.
