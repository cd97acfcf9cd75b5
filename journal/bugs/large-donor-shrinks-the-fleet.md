# Adding a much larger donor left less room

**Found** by a model, testing 0.4.0. Three donors of 512 MiB granted 496 MiB. With a fourth of 8 GiB they granted 144 MiB. The rest was refused explicitly, and nothing was lost.

**Cause.** The ceiling was one fraction for all donors, low enough that the others could absorb the largest when it was filled to that fraction.

**Fix.** A ceiling also names a size beyond which a donor's room does not count. Hosts try the four next largest sizes, and take the one that admits most, if that is clearly more.
A donor that is treated as smaller than it is can still be absorbed, and repair may use all of it. Counting it as no larger than the other domains together was rejected on paper: it need not have brought back 496 MiB.

**Cost.** A fleet of unequal donors works out up to five ceilings for each allocation. Most of the large donor stays unused, as it must.

**Tests.** `test_adding_a_large_donor_takes_no_room_away` in `tests/faults/repair/test_room_for_repair.py`, which then kills the large donor, and `AFarLargerDonorDoesNotLowerWhatIsAdmitted`.
