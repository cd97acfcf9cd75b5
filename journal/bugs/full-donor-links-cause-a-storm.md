# Donors whose links pass too few packets are taken for failed (open)

**Found** [on separate machines](../calm-on-separate-machines.md#the-storm), where 300 hosts of 48 processes wrote to 40 donors whose tunnels passed about 40,000 datagrams a second.

**How it shows.** No node fails, but hosts call donors late, silent and down, go around them, and take them back. Status counts up to half of the memory as single, the further copies use up room, and accesses wait for seconds. A real repair was unfinished after 102 s. No answer was wrong.

**Causes,** as far as we know them:

1. Each busy process may always have a page under way. For 10,800 processes that alone is a long queue at a slow donor, and no window can shorten it.
2. Rates are in bytes. As they fall, writes get shorter, down to one page, so a link that is short of packets carries still less.
3. Heartbeats wait in the same queue.
4. Late replies brought on probes and small datagrams. That is [partly fixed](../calm-on-separate-machines.md#what-fed-the-storm): it allows for 200 ms at most, and not for a wait at the donor.
5. Once donors are called silent, writes nearly cease, and trials keep the storm going. A model counted 90-550 packets of trials a second from one host of 48 programs, on links that passed 1,200 in all. `Trials::send_lap` is not paced by the link, and its limit is for each host.

**Leads.** Let a host's processes take turns in a window that is smaller than their number, and let them share messages. Give the fleet's model a cost for each packet, so that it can judge that.

**Test.** `test_many_programs_write_to_donors_whose_links_pass_few_packets` in `tests/faults/network/test_stalls_beside_bad_links.py`.
