"""The test bed for overload runs, and sees the traffic of paging. Nothing here judges a time."""

import json
from pathlib import Path

from local_cluster import execute, flags

BED = Path(__file__).parent / "bed"


def test_the_bed_counts_the_pages_that_programs_move(tmp_path):
    small = flags(only="loads", hosts=2, donors=3, services=1, pairs=4, loads=8, settle=0.3, seconds=1, patience=1)
    lines = execute([BED / "run.py", *small], timeout=300).stdout
    spells = [json.loads(line) for line in lines.splitlines()]
    assert [spell["spell"] for spell in spells] == ["load 0.5", "load 8", "load 8, held", "the load ends"]
    for way, purpose in ("in", "first_writes"), ("in", "reads"), ("out", "pages_read"), ("out", "acknowledgements"):
        assert any(purpose in spell["purposes"][way] for spell in spells), purpose
    for way in "stored", "fetched":
        assert any(spell[f"{way}_per_second"] for spell in spells), way
    assert not any("other" in spell["purposes"][way] for spell in spells for way in ("in", "out"))

    (tmp_path / "lines").write_text(lines)
    tables = execute([BED / "table.py", tmp_path / "lines", "--purposes", *(spell["spell"] for spell in spells)])
    assert "in: first writes" in tables.stdout
