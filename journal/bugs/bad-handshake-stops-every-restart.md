# One process could make every takeover fail

**Found by** a model that tested 0.6.0. A user's client named an arena beyond the address space. The handshake was accepted, and each later start failed on that process's page map.
Looking for more of the kind, we found that a process could do the same by replacing its channel's descriptor with one that is sealed or read-only.

**Cause.** Attaching accepted what only a takeover would try, and any error about one process ended the whole start.

**Fix.** Attaching checks the address, and that the daemon may take the evictor's descriptors. A channel that cannot be mapped counts as replaced, which kills only its process.
A process whose page map cannot be read waits alone, and is tried again each second.

A process whose descriptors the kernel forbids [waits alone too](forbidden-descriptors-end-the-daemon.md).

**Tests.** `test_an_arena_beyond_the_address_space_is_refused` and `test_a_channel_that_cannot_be_mapped_costs_only_its_process`, which fail on 0.6.0.
