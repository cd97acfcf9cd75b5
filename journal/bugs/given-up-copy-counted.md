# A host freed copies that donors had counted on

**Found** by a model, testing 0.4.0. A donor whose copies had been replaced came back while the host was away, and the other two were lost later. The host freed the old copies unread, and two thirds of the pages raised `SIGBUS`.

**Cause.** Donors count any copy with the ticket. The host took every unknown copy but a rescue for rubbish, and also kept frees queued for a donor that was down.

**Fix.** Donors list all copies with their tickets, and [any stray of a living extent is a spare](../fresh-proof.md). No free of a written copy waits for a donor's return.

**Cost.** A list takes 24 bytes for each copy instead of 8.

**Tests.** `test_copies_that_were_replaced_are_the_last_when_the_host_returns` in `tests/faults/repair/test_freeing_copies.py`. `AFreeThatAListHasOvertakenIsVoid`,
`AListVoidsNoFreeOfAnotherDaemon` and `ALateGrantDoesNotMakeAFreedCloneAgain` in `src/donor/donor_test.cpp`. `ACopyThatWasGrantedByTheWrongDonorCanBeKeptThere` in `src/host/fleet/fleet_test.cpp`.

**Mistakes on the way.** A donor at another's address can grant a copy, so two donors may hold one name. The grant that was pending for the first kept the second
from being confirmed, in 2 of 13,000 simulated runs. And the order of frees and lists at first assumed that incarnations rise across a reboot, which they do not.
