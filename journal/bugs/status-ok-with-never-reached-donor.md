# Status missed a donor that a host had never reached

**Found** by a model, testing 0.4.0. With a firewall between them from the start, `status` said OK and `doctor` passed.

**Cause.** A host lists only the donors that have answered it, and status judged only what was listed.

**Fix.** A running donor that a running host does not list is `PATH_DOWN`. The new alert `FarfenceHostCutOff` covers that and
`HOST_REFUSED`.

**Cost.** A new donor is a warning for the few seconds until every host has heard of it.

**Tests.** `test_a_donor_that_a_host_has_never_reached_is_reported` in `tests/faults/reports/test_unseen_nodes.py`.
