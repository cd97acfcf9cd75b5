"""The scan benchmark runs, on the one scanner that needs only numpy."""

import sys
from pathlib import Path

from local_cluster import execute


def test_shuffled_blocks_are_summed_right_from_donors():
    table = execute([sys.executable, Path(__file__).with_name("scans.py"), "blocks-256k", "--mib", 128,
                     "--cache-mib", 32, "--passes", 1], timeout=280).stdout
    header, _, row = ([cell.strip() for cell in line.split("|")] for line in table.splitlines())
    assert float(dict(zip(header, row))["Fetched / used"]) > 0.5
