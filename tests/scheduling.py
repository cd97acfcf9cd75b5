"""Shares the tests and the cores out among pytest-xdist's workers.

Every run records how long each test took, in the user's cache. Workers then take tests one by one, the long ones
first, so that they all finish together.
"""

import json
import os

import pytest
from xdist.scheduler import LoadScheduling

from local_cluster import CACHE

RECORD = CACHE / "durations.json"
LONG_SECONDS = 8  # The shorter ones keep their order, since those of one file may share a cluster.


def recorded_seconds():
    return json.loads(RECORD.read_text()) if RECORD.exists() else {}


class LongestFirst(LoadScheduling):
    _is_sorted = False

    def _send_tests(self, node, num):
        if not self._is_sorted:
            long = {test: seconds for test, seconds in recorded_seconds().items() if seconds >= LONG_SECONDS}
            self.pending.sort(key=lambda index: -long.get(self.collection[index], 0))
            # A worker starts a test only once it knows the next. Its first is one of the longest, and its second not.
            for place in range(1, min(2 * len(self.nodes), len(self.pending)), 2):
                self.pending.insert(place, self.pending.pop())
            self._is_sorted = True
        super()._send_tests(node, min(num, 2 - len(self.node2pending[node])))


class Stopwatch:
    def __init__(self):
        self._seconds = {}

    def pytest_runtest_logreport(self, report):
        self._seconds[report.nodeid] = self._seconds.get(report.nodeid, 0) + report.duration

    def pytest_sessionfinish(self):
        CACHE.mkdir(parents=True, exist_ok=True)
        draft = RECORD.with_suffix(f".{os.getpid()}")
        draft.write_text(json.dumps(recorded_seconds() | self._seconds))
        draft.rename(RECORD)


def pytest_addoption(parser):
    parser.addoption("--own-cores", action="store_true", help="give each worker an equal part of the cores")
    parser.addoption("--longest", type=float, metavar="SECONDS", help="leave out the tests that last took longer")


def pytest_collection_modifyitems(config, items):
    if longest := config.getoption("longest"):
        seconds = recorded_seconds()
        items[:] = [item for item in items if seconds.get(item.nodeid, 0) <= longest]


def pytest_configure(config):
    if not hasattr(config, "workerinput"):
        config.pluginmanager.register(Stopwatch())
    elif config.getoption("own_cores"):
        cores = sorted(os.sched_getaffinity(0))
        each = len(cores) // config.workerinput["workercount"]
        worker = int(config.workerinput["workerid"].removeprefix("gw"))
        os.sched_setaffinity(0, cores[worker * each:][:each])


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_make_scheduler(config, log):
    return LongestFirst(config, log)
