"""Rules for the source that no compiler checks."""

import collections
import re

from local_cluster import ROOT


def test_no_type_is_defined_in_two_headers():
    """The linker would keep one definition of each of their functions, and say nothing."""
    headers = collections.defaultdict(set)
    for header in (ROOT / "src").rglob("*.h"):
        namespace = None
        for line in header.read_text().splitlines():
            if opened := re.match(r"namespace ([\w:]+) \{", line):
                namespace = opened[1]
            elif defined := re.match(r"(?:struct|class|enum class) (\w+)\b[^;<]*\{", line):
                headers[namespace, defined[1]].add(header)
    assert len(headers) > 100
    assert {name: places for name, places in headers.items() if len(places) > 1} == {}
