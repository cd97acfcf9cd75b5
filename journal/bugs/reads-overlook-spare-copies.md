# After repeated cuts, reads waited although a donor in reach had the page

**Found by** a model, in 0.6.0. It saw a job's reads stay blocked through 1.2 s of healthy network.

**How it showed.** An extent's two donors are cut off from the host, and it is written. So are the two that stand in, and it is written again. All come back. If donors cannot pull from each other, reads of its other pages get no answer.

**Cause.** An extent's record has four places, so the first two copies made way, and became spares. Repair draws on spares, but reads did not ask them.

**Fix.** A read that no copy has answered asks the spares too. Any page that decrypts under its version is right, wherever it comes from.

**Test.** `test_a_read_finds_its_page_in_a_copy_that_made_way_for_others` in `tests/faults/network/test_repeated_cuts.py`.
