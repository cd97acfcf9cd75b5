# A last holder that nobody remembered was not waited for

**Found** by a model, reading the rules for [calling a page lost](../fresh-proof.md). A donor that is no seed joins while a host's daemon is away, and rescues its pages. It then stops, and every other donor reboots.
When the daemon returned, an access raised `SIGBUS`, although that donor's store had the page.

**Cause.** The host asked every donor that it knew of, and nothing that survived named this one.

**Fix.** The host cannot learn the name, but it can tell that it may have missed one. Donors say how long they have run, and the host's state has the time at which it last heard one that could vouch for the list.
If every donor started 8 s or more after that, which is the least that a rescue needs, no census is complete. That ends when all the host's extents have had two copies for 10 s, or with `farfence forget --force unknown-donors`.

**Cost.** A host cannot tell being cut off from a fleet that is down. So when all donors lose power for more than 6 s, accesses to lost pages wait for that command, which status names. One donor that kept running avoids it.

**Rejected.** Rescues only to donors that the host knows, which loses the pages for certain. A list of donors on each donor's disk, which a replaced machine lacks too.

**What is left,** by reading. [A suspension](suspension-hides-a-holder.md) and [a paused virtual machine](paused-machine-hides-a-holder.md) hid the gap, until later fixes. A host that is heard but stalled can be rescued sooner, but then the newcomer must come, fill and go between two heartbeats.

**Test.** `test_a_last_holder_that_nobody_remembers_is_waited_for` in `tests/faults/repair/test_rescue_with_few_seeds.py`. It used to ask that status name the donor, which nobody can.
