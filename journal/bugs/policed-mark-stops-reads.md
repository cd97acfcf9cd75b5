# A policer on DSCP 20 stopped services' reads

**Found by** a model, in 0.6.0.

**How it showed.** With marked packets limited to 20 Mbit/s by an nftables rule, an access of one of sixteen threads waited for all the 6 s that the rule lasted.

**Cause.** A page takes three datagrams, and needs them all. Repeats of lost reads bore the mark too, and so kept the policer saturated.

**Fix.** Once every copy has been asked, every other round of repeats travels unmarked, as a batch run's read does. The longest access then took 0.05 to 0.16 s, in four runs.

**Cost.** Those repeats are served by the donors' threads for batch runs. Heartbeats keep the mark, so a policer that drops them still makes donors silent.

**Test.** `test_a_services_reads_get_past_a_policer` in `tests/faults/network/test_policed_marks.py`.
