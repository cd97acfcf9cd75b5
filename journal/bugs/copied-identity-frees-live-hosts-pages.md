# A clone of a host's disk freed the live host's pages

**Found** by a model, testing 0.4.0. A new host started with a copy of a running one's `identity-dir`. Donors freed all the first one's
pages, its programs waited for ever, and it vanished from `status`.

**Cause.** Donors took any higher boot number for a reboot, from whatever address.

**Fix.** `identity-dir` notes the machine id and address of the last start. A daemon with no state at another of either becomes a new host.
For a copy that lacks the note, donors keep the same fact, refuse the newcomer, and report `HOST_REFUSED`. A donor also refuses to forget a
host that it hears, and `forget` first asks them all. See [the design](../host-identity.md).

**Cost.** A machine whose address or machine id changes at a reboot is a new host, and its old room stays committed until `forget`.
Forgetting a host that has pages waits until it has been silent for 10 s.

**Tests.** `test_clones_of_a_disk_are_hosts_of_their_own`, `test_another_machine_at_the_same_address_frees_nothing`,
`test_donors_refuse_a_machine_that_was_given_only_the_key` and `test_a_host_that_only_the_operator_cannot_reach_is_not_forgotten` in
`tests/faults/hosts/test_identity.py`.
