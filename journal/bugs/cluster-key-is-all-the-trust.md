# The cluster key is all the trust there is (open)

**Found by** a model, by reading.

**How it shows.** Somebody who sees the traffic reads names, status and tickets, though no page. Somebody with the cluster key can pose as donors of any failure domains. They can then drop both copies of a page, or [stop a host](../cloned-hosts.md). They can neither read a page nor have a wrong one accepted.

**Cause.** Messages are authenticated and not encrypted, and a listener proves only the cluster key.

**The defaults stay.** Nothing listens beyond loopback until it is told to, and commands that change the fleet need [another key](../operators-keys.md). These were reasoned, and not built:

| Option | Why it is no default |
|---|---|
| A list of donors' own keys on every host | Every example adds a donor by copying one key, and donors of 0.6.0 have no key of their own |
| Encrypting messages | It is a new feature of the wire, which 0.6.0 lacks. An encrypted tunnel gives the same today |

**Test,** expected to fail: `test_no_name_can_be_read_on_the_network` in `tests/faults/network/test_eavesdropping.py`.
