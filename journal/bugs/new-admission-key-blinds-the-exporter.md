# A new admission key blinds the exporter (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** After the manual's steps, which restart nothing, the exporter called every donor down and knew no host. Status was OK.

**Cause,** confirmed by a restart. Its unit gives it a copy of the key file, by `LoadCredential`, and that trusts only the old key. By reading, it also goes on believing a revoked donor.

**Lead.** No fix has been tried. Let it read the file itself.

**Test.** `test_the_exporter_still_sees_the_fleet`, in `tests/faults/network/test_replacing_the_admission_key.py`, is expected to fail. It runs no systemd, and follows the unit and the manual as they are written.
