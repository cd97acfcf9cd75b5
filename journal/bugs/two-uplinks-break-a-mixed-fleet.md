# A host with two uplinks keeps losing donors of the other family (open)

**Found by** a model, in 0.6.0.

**How it shows.** An IPv6 host reaches IPv4 donors over a route with two next hops. With no packet lost, donors were called silent up to 231 times in 25 s, and accesses took up to 2.4 s. No data was wrong. The test chooses the address by rules for ports.

**Cause,** read from the code and not confirmed. For the other family, `UdpSocket::reach` lets the kernel choose a source address for each flow. But a host's ports share one session with a donor, which `UdpListenerPort::screen` ties to one address. Each new handshake ends the session of the others.

**Test,** expected to fail: `test_a_host_whose_flows_to_the_other_family_leave_from_two_addresses` in `tests/faults/network/test_changing_addresses.py`.
