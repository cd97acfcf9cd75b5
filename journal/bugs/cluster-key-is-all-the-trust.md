# The cluster key was all the trust there was

**Found by** a model, by reading.

**How it showed.** Somebody who saw the traffic read names, status and tickets, though no page. Somebody with the cluster key could pose as donors of any failure domains. They could then drop both copies of a page, or [stop a host](../cloned-hosts.md). They could neither read a page nor have a wrong one accepted.

**Cause.** Messages were authenticated and not encrypted, and a listener proved only the cluster key.

**Fix.** [Donors have keys of their own, and messages are encrypted](../donors-keys.md). A fleet that began with 0.6.1 checks its donors once its operator has taken the changelog's steps, and status says so until then.

**Tests.** `test_strangers_with_the_cluster_key_get_no_page` and the others in `tests/faults/network/test_admitted_donors.py`, `test_no_name_can_be_read_on_the_network` in `test_eavesdropping.py` beside it,
`tests/faults/upgrades/test_first_admission.py`, and `src/net/admission_test.cpp` for each kind of false key.
