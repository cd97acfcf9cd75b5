# Pages were called lost by lists from before a partition

**Found** by a model, testing 0.4.0. A host was cut off together with one donor, while the others rescued its pages and two of them rebooted. When the network healed, 3-16% of the pages were called lost.

**Cause.** The host asked for new lists of rescues only after no donor at all had answered for 8 s.

**Fix.** No time decides any more. Every donor must list its copies [after the doubt arose](../fresh-proof.md).

**Cost.** A true loss shows about 200 ms later, and not while any donor is out of reach.

**Tests.** `test_a_host_that_kept_one_donor_hears_the_rescuers_last` in `tests/faults/repair/test_proof_of_loss.py`.
