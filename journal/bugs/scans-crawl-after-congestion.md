# Scans crawl for good after brief congestion (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** For ten seconds each donor could send only 100 Mbit/s. Scans that had read 53-67 MiB/s then stayed at 2.2-2.8, for the 240 s watched. With the services stopped, they recovered in 4-10 s.

**Cause,** confirmed by the credit in donors' replies. `RateFinder::probe` raises a rate only while bulk messages pass 40% of it. `CreditPool::advance` takes services' reads off that rate, which leaves paging 10% and repair 35%.

**Lead.** No fix has been tried. Count services' reads when judging whether the link is busy.

**Test.** `test_scans_regain_their_pace_after_congestion`, in `tests/faults/network/test_overload.py`, is expected to fail. The congestion is a shaper on loopback.
