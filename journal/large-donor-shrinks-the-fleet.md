# Adding a much larger donor leaves less room (open)

**Found** by a model, testing 0.4.0. Three donors of 512 MiB granted 496 MiB. With a fourth of 8 GiB they granted 144 MiB. The rest is refused explicitly, and nothing is lost.

**Cause.** The ceiling is one fraction for all donors, and assumes that the largest fills to it. That donor cannot, since each of its copies needs a partner on a small one.

**Not fixed, and no fix was built.** Counting a donor as no larger than the other domains together would raise this ceiling from 11% to 40%, which need not bring back 496 MiB.
A cure needs a ceiling for each donor. Until then, set a large donor's `size` near that of the others.

**Test.** `test_adding_a_large_donor_takes_no_room_away` in `tests/faults/test_repair_room.py` is expected to fail.
