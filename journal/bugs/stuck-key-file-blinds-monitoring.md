# One stuck key file made every scrape time out (open for stopping)

**Found by:** A model, testing the unchanged programs.

**How it showed.** While a donor could not open its key file, Prometheus got no metrics of any node.

**Cause.** Each status read the file, and the exporter waited 30 s for a node that said it was working.

**Fix.** A thread reads the file. One status waits 2 s for it, and the later ones report it at once. The exporter waits 3 s for any node.

**Cost.** Two short threads for each status. A node whose status takes over 3 s is down for that scrape. Such a daemon still does not stop in order until the file opens.

**Tests.** `tests/faults/reports/test_stuck_files.py`, where a FIFO stands in for the file. `test_such_a_donor_stops_in_order` is expected to fail.
