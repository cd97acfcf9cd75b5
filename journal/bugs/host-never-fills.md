# Once replies take 50 ms, each process writes one page in a round trip (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** Twelve services filled 6,000-11,000 pages a second if replies took 40-46 ms, and about 200 at 56-58 ms. Status showed no problem. One [overloaded host of 300](../where-the-time-goes.md) had twelve services that wrote 206 a second, probably for this reason.

**Cause,** by reading, and by where the cliff lies. In `DonorWindow::on_reply`, every reply later than `kLongWait` halves the window, even if it met no queue. The window stays at 15 pages, and `FlowShare::pages` gives each flow one.

**Lead.** No fix has been tried. Judge a reply against the path's own shortest round trip.

**Test.** `test_a_process_writes_many_pages_in_a_long_round_trip`, in `tests/faults/network/test_overload.py`, is expected to fail. A tunnel adds the delay.
