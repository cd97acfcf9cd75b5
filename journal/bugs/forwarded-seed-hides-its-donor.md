# A seed at a forwarded address cost the host that donor

**Found by** a model, in 0.6.0.

**How it shows.** The seed is an address of which one port is forwarded to a donor, as a published port is. That donor gets no copies, though its own address is in reach. Status lists it twice.

**Cause.** `Discovery::identify` keeps the first address at which a store answers, and files the announced one as an alias. Writes go to the bulk port at the seed's address, which nothing forwards.

**Fix.** Once the same process answers at the address that it announces, the host moves there.

**Cost.** The donor counts as silent for one round trip.

**Tests.** `ADonorIsCalledAtTheAddressThatItAnnouncesOnceItAnswersThere`, and `test_a_donor_that_was_met_at_a_forwarded_address_takes_repairs` in `tests/faults/network/test_changing_addresses.py`.
The second seldom fails without the fix: it passed 8 times in 8.
