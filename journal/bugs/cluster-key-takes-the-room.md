# Whoever has the cluster key can take the donors' room (open)

**Found by** a model, while [donors got keys of their own](../donors-keys.md).

**How it shows.** Somebody with the cluster key joins as a host, and takes room. A changed daemon could also take the room that is kept for repairs. No page is lost by that, but after a donor's death pages keep one copy, and a second death loses them.
`status` lists such a host, and a rotation of the cluster key shuts it out. `forget --force` then frees its room.

**Cause.** Hosts are admitted by the cluster key alone, and donors believe what a host says that a grant is for.

| Option | Why not |
|---|---|
| Keys for hosts too | The cluster key is stolen from a host, whose own key would go with it |
| A limit on each host | One key makes any number of hosts |

Both together would bound the harm to one host's limit. That was not built.

**Test,** expected to fail: `test_a_stranger_with_the_cluster_key_takes_no_room` in `tests/faults/network/test_admitted_donors.py`.
