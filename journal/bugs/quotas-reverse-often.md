# Quotas of steady programs reverse many times a minute (open)

**Found by** a model, in 0.6.0.

**How it shows.** 48 programs with steady, uneven loads share 512 MiB. After 70 s, the worst quota still reversed 13 to 21 times a minute, by about 1.7 MiB. On 0.5.0 it did so once or twice. Hit rates were not measured.

**Cause,** not traced. It is new in 0.6.0, which began to [judge by benefit](../benefit.md).

**Test,** expected to fail: `test_the_quotas_of_48_steady_programs_settle` in `tests/faults/cache/test_fair_shares.py`.
