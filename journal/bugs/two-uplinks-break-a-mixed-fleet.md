# A host with two uplinks kept losing donors of the other family

**Found by** a model, in 0.6.0.

**How it shows.** An IPv6 host reaches IPv4 donors over a route with two next hops. With no packet lost, donors were called silent up to 231 times in 25 s, and accesses took up to 2.4 s. No data was wrong. The test chooses the address by rules for ports.

**Cause.** For the other family, `UdpSocket::reach` lets the kernel choose a source address for each flow. But a host's ports share one session with a donor, which `UdpListenerPort::screen` ties to one address. Each new handshake ends the session of the others.

**Fix.** A caller asks the kernel once which address it would use for a listener, and all its ports send from that. It asks again after 250 ms without an answer, since the address or its link may be gone. The same now holds for a node that listens on all addresses.

**Cost.** A lock and a control message for each such request. Speed was not measured.

**Test.** `test_a_host_whose_flows_to_the_other_family_leave_from_two_addresses` in `tests/faults/network/test_changing_addresses.py`.
