# Donors that only a host knew made no rescue

**Found** by a model. The donors' own seeds were dead, or led each to only a part of the fleet, while a host had them all. Status was OK, but with the host's daemon away a lost donor's pages stayed single.

**Cause.** Donors learnt of each other only from donors.

**Fix.** Each heartbeat of a host names another donor that is up, in turn, so every pair is introduced and no islands stay. One that a donor's list lacks is named first, and at once. The name is hearsay, which earns a few calls and brings no forgotten donor back.
It is the address that the donor gives for itself, since a host's alias would be listed as a second donor.

**Cost.** 8 bytes in a heartbeat and in its reply, and one more heartbeat when a donor's list changes and still lacks another.

**Test.** `test_donors_that_only_a_host_knows_rescue_its_pages` in `tests/faults/repair/test_rescue_without_seeds.py`.
