# `forget` freed the pages of a lost host's namesake

**Found by:** A model, testing the unchanged programs.

**How it showed.** After the donors' restart, forgetting a lost host by its address destroyed the pages of its stopped successor.

**Cause.** A restarted donor has no address for an owner, so owners were matched to addresses by name.

**Fix.** They are matched by the identities in the lists of members. An address that several hosts have had is refused.

**Cost.** If no donor has the list, such a host shows twice: once at its address, and once with its pages.

**Tests.** `RestartedDonorsPlaceNamesakesByTheirIdentities` in `src/cli/fleet/health_test.cpp`, and `test_an_address_that_two_hosts_have_had_names_neither`, in `tests/faults/reports/test_forgetting.py`.
