# A deleted store counted as a copy

**Found** by a model, reading 0.4.0. A donor went on serving from a deleted file, so its copies counted until a restart took them. A cleaner
of `/dev/shm` could do that to every donor at once.

**Cause.** Nothing looked at the file after the start.

**Fix.** The donor looks four times a second. Linux cannot link a deleted file again, so it stops serving, moves the contents to a new file
piece by piece, and starts afresh. If another store has the path, it drains itself. Draining alone was rejected, since it cannot help when
all stores are deleted.

**Cost.** The donor is away while it moves its pages. A kill meanwhile loses those not yet moved, as it would have lost all.

**Tests.** `test_every_store_loses_its_file_in_use` and `test_a_donor_whose_store_cannot_be_written_back_is_drained` in
`tests/faults/stores/test_damage_in_use.py`.
