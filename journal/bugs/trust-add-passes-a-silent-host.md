# `trust --add` passes a silent host (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** `trust --add` and `admit` succeeded while a host was down. It came back trusting no donor, and its programs waited. No page was lost.

**Cause,** by reading. `change_trust` skips its check for a step that only widens, and `admit` looks only at the operator's file. `why_shut_out` says nothing of hosts, so one that answers but missed the file would pass too.

**Lead.** No fix has been tried. Have `admit` refuse a key that some node would not trust.

**Test.** `test_donors_get_no_key_that_a_silent_host_would_not_trust`, in `tests/faults/network/test_replacing_the_admission_key.py`, is expected to fail.
