# One stuck key file made every scrape time out

**Found by:** A model, testing the unchanged programs.

**How it showed.** While a donor could not open its key file, Prometheus got no metrics of any node.

**Cause.** Each status read the file, and the exporter waited 30 s for a node that said it was working.

**Fix.** A thread reads the file. One status waits 2 s for it, and the later ones report it at once. The exporter waits 3 s for any node.
Such a donor also ignored `SIGTERM`, since it waited for the thread that follows the file. That thread now outlasts the daemon's last steps, and gets 2 s more.

**Cost.** Two short threads for each status. A node whose status takes over 3 s is down for that scrape.

**Tests.** `tests/faults/reports/test_stuck_files.py`, where a FIFO stands in for the file.
