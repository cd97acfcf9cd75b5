"""Marks the test of an open bug as expected to fail. The README lists these bugs under "Known issues".

    @pytest.mark.known_bug("stale-read", shows="read an old value")

`shows` is a pattern that the failure's message must match, so that a test that breaks for another reason still fails.
A test that passes also fails, since its mark is then out of date, unless the bug `depends_on_timing=True`.
"""

import re

import pytest


def pytest_configure(config):
    config.addinivalue_line("markers", "known_bug(name, shows, depends_on_timing=False): shows a bug that is open")


def _judge(report, failure, name, *, shows, depends_on_timing=False):
    if report.failed and failure and re.search(shows, str(failure.value)):
        report.outcome, report.wasxfail = "skipped", name
    elif report.passed and depends_on_timing:
        report.wasxfail = name
    elif report.passed:
        report.outcome, report.longrepr = "failed", f"{name} did not show. If it is fixed, remove the mark."


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if call.when == "call" and (mark := item.get_closest_marker("known_bug")):
        _judge(report, call.excinfo, *mark.args, **mark.kwargs)
