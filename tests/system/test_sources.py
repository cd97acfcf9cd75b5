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
            elif defined := re.match(r"(?:struct|class|enum class) (?:alignas\(\w+\) )?(\w+)\b[^;<]*\{", line):
                headers[namespace, defined[1]].add(header)
    assert len(headers) > 100
    assert {name: places for name, places in headers.items() if len(places) > 1} == {}


def known_issues():
    """The report that the README links to, by each bug's name."""
    section = (ROOT / "README.md").read_text().partition("\n## Known issues\n")[2].partition("\n## ")[0]
    return dict(re.findall(r"\[`([^`]+)`\]\(([^)#]+)", section))


def test_the_known_issues_are_the_bugs_that_tests_expect():
    marked = {name for tests in (ROOT / "tests").rglob("test_*.py")
              for name in re.findall(r'known_bug\(\s*"([^"]+)"', tests.read_text())}
    assert marked and marked == set(known_issues())


def test_each_known_issue_has_a_report():
    reports = {str(report.relative_to(ROOT)) for report in (ROOT / "journal/bugs").iterdir()}
    assert {name: link for name, link in known_issues().items() if link not in reports} == {}
