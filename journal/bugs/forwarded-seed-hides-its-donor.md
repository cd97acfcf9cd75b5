# A seed at a forwarded address costs the host that donor (open)

**Found by** a model, in 0.6.0.

**How it shows.** The seed is an address of which one port is forwarded to a donor, as a published port is. That donor gets no copies, though its own address is in reach. Status lists it twice.

**Cause,** read from the code and not confirmed. `Discovery::identify` keeps the first address at which a store answers, and files the announced one as an alias. Writes go to the bulk port at the seed's address, which nothing forwards.

**Test,** expected to fail: `test_a_donor_that_was_met_at_a_forwarded_address_takes_repairs` in `tests/faults/network/test_changing_addresses.py`.
