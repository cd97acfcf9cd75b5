"""These tests change a whole machine, so they run only in the throwaway one that scripts/guest boots."""

import os

import pytest

collect_ignore_glob = [] if "FARFENCE_GUEST" in os.environ else ["*"]


def pytest_runtest_setup():
    """A file that is named on the command line is collected all the same."""
    if collect_ignore_glob:
        pytest.fail("this test changes the whole machine; run it with scripts/guest", pytrace=False)
