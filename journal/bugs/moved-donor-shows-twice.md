# A donor at a new address was shown as down beside itself

**Found by:** A model, testing the unchanged programs.

**How it showed.** Status had `DONOR_DOWN` for good, and `ok-to-stop` found the name ambiguous.

**Cause.** Donors go on listing the old address, and the survey kept whatever they list.

**Fix.** The survey leaves out a silent address whose store is a member elsewhere, unless a host still looks there. The donors' list stays, since a twin might run at that address.

**Cost.** None.

**Tests.** `test_a_donor_at_a_new_address_is_one_donor`, in `tests/faults/donors/test_changed_addresses.py`.
