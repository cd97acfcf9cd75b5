# Placement in groups is built, and not merged

Keeping each process on a few pairs of donors, its *groups*, is in the history, with `farfence at-risk` and a journal entry that has its figures.
The commit "Hold placement in groups back until it has been checked" takes it out again. Revert that commit to go on.

It waits for these:

- **Clones.** By arithmetic, over about 500 GiB of them on one pair would take longer than ten minutes to repair.
- **The whole fault stage,** since it changes which copy is read first in every fleet. Eight recorded soaks have held since that commit, five of them on 12 to 24 donors.
- **Processes that start together are placed unevenly,** and about 4% of their data moves again. `test_300_modelled_hosts_fill_a_new_donor_and_then_stop` passes only because the model now waits for those moves.
- **Room.** With groups forced on, `test_no_room_is_kept_for_a_host_that_stopped_just_after_its_job` was granted 84 MiB and not 88 in 2 of 5 runs, against none of 16 when scattered. The new test of a rack got 84 in 1 of 20, and its bound was lowered because scatter did the same in 2 of 20. No allocation that fits today may be refused, so this needs a cause.
- **Repair is slower.** The model gives 99 s for 1.5 TiB against 51, extrapolated from 1/32 of the size. The manual's figures must follow.
- **The new test of ageing** exceeded its bound on the fullest donor, and was given smaller groups. Nobody else has checked that.
