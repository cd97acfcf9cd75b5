# Two tests forgot that copies move

**Found** by a model. Each had failed once under load, and its output was lost.

`test_a_host_that_kept_one_donor_hears_the_rescuers_last` adds a donor, and then cuts it off with the host. If rebalancing paired it with the donor that is destroyed, nobody could rescue that extent.
With 10 s of delay before the cut, it failed 2 runs of 4. That donor now shares the destroyed one's failure domain, and 4 of 4 passed.

`test_a_lost_host_is_told_from_the_machine_that_took_its_name` took every extent for exactly two copies, though one that is moving has three. It now waits for the sums to agree.
That was found by reading, as was [another possible cause](offer-brings-back-a-forgotten-host.md).
