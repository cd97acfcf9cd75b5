# A donor's old address came back as down after its next reboot

**Found by** a model.

**How it showed.** A donor was restarted at a new address, and later rebooted. Status then showed it twice, and `ok-to-stop` refused its name as ambiguous.

**Cause.** The commands hid an old address only while its store's identity was some member's. A reboot makes a new store.

**Fix.** Each donor that saw the store move says so of the old address.

**Test.** `test_it_still_is_after_its_next_reboot` in `tests/faults/donors/test_changed_addresses.py`.
