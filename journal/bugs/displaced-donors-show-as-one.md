# Donors whose addresses had been taken showed as one

**Found by:** A model, testing the unchanged programs.

**How it showed.** Status had one row for two such donors.

**Cause.** A host has no address for either, and the survey told donors apart by address.

**Fix.** Those go by name.

**Cost.** None.

**Tests.** `test_each_donor_whose_address_was_taken_is_shown`, in `tests/faults/donors/test_changed_addresses.py`.
