# A whole group is repaired over one path (open)

**Found by** a model, in 0.6.0.

**How it shows.** On twenty donors with links of 300 Mbit/s, 444 MiB took 28 s, where the sizing rule allows 15.5. With 45% loss between the source and the stand-in, 40 of 284 MiB were still single after 612 s, though four other donors had room and clean paths. Status named no cause.

**Cause,** read from the code and not confirmed. A group has one surviving donor, and `Placer::place_copy` gives all its new copies to one stand-in. `Repair::find_detour` looks for another only after two syncs have failed, and a sync that gets any reply never fails.

**Tests,** expected to fail:

- `test_the_repair_of_one_large_group_keeps_to_the_sizing_rule` in `tests/faults/repair/test_slow_repairs.py`
- `test_a_repair_goes_around_a_lossy_path_between_two_donors` in `tests/faults/repair/test_slow_repairs.py`
