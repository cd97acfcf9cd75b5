# A donor that forged pages counted as a copy (partly open)

**Found** by a model. A donor's pages were changed in its store, with checksums to match. No such page was accepted, but the host went on counting that donor's copies, even after it had read some. Once the other holder was lost, reads waited for ever.

**Cause.** Audits trust the donor's checksums. A page that did not open was only logged, and written afresh.

**Tried, and undone.** Such a page made its donor ail, so that all the host's copies moved off it. That [destroyed good copies](draining-a-forger-destroys-good-copies.md).

**Fix.** The host [reads copies back](../reading-back.md), and mends them in place. That entry also says what a lying donor can still hide, and why.

**Narrowed.** A forgery in pages that no program read still counted for good. Each process's extents are now read back in turn, in a day and a half. That is as long as plain damage can hide from the scrub of a donor of 2 TiB. With 80 TiB of copies on 40 donors and 300 hosts, it comes to 17 MB/s for each donor and 2 MB/s for each host, by arithmetic.

**No fix is complete.** Take any check that ends with "this copy is good". A donor can answer it truly, and change the page a moment later. The host has then seen just what it would have seen of an honest donor, so it must either count both copies or neither.
For that reason we did not add a reading after each restart of a donor, whole or by sample. It would pass up to 1.5 TiB through the link, about nine minutes, and catch only a forger who chose that moment. `--copies 3` survives one liar and one failure.

## A second attempt

A model that had not written the above attacked it, with new formats allowed and donors' own keys in place. It changed no code. The options below were reasoned through, and not built or timed.

The argument is too narrow, since it rules out only checks. A fix need not find the liar: it could keep enough to do without that donor. But a liar and a failure are two faults, and any two donors' shares must then be dispensable. Two copies cannot do that, whatever the keys. With two donors, as in the test, nothing can.

| Option | Why it fails |
|---|---|
| A donor keys its checksums, so that a changed store shows as damage | It would pass the test, whose forger has no key, and stop no real one. Only the donor's user can write a store, and that user has the donor's key. It would also need a new format, and a MAC for each page that a repair pulls |
| Donors sign what they store or hand on | That names the liar afterwards, and brings no page back |
| The host gives donors a way to verify pages, such as a signature or a hash for each | An honest successor would refuse a forgery. But by then the right copy is gone, and while it exists the host already reads back before a free |
| Challenges over a whole copy, or donors that compare their pages | They are cheaper than reading, so a round could be shorter. But a liar can keep the right page for challenges alone, and drop it when its partner dies |
| Read the partners back in `ok-to-stop` | The same, and a death does not ask first. `drain` is safe already |
| A code of two halves and two parities, on four donors | It does survive any two faults, in the memory of two copies. But every miss waits for the slower of two donors, a repair reads twice what it writes, and a fleet needs four failure domains |
| Three copies by default | It survives too, and takes half as much memory again from everybody |

Admission has narrowed who can do this. The cluster key no longer makes a donor, so the forger must control a machine that an operator admitted.
The claim about `--copies 3` had no test, and now has one. The day and a half is also no strict bound: a copy whose donor is away at its turn waits for the next round.

**Tests,** in `tests/faults/stores/test_forged_pages.py`, and the simulator's seeds from 2,000,000,000. `test_a_forgery_that_nobody_has_read_is_no_reason_to_let_the_other_copy_go` is expected to fail.
