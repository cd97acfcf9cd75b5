"""Programs that share a cache (clients/tenant.cpp), and what the kernel says that they hold."""

import contextlib
import time

import pytest

from cgroups import MemoryCgroup, made_or_skipped
from local_cluster import MiB
from record import CLIENTS, resident_bytes
from runs import ask

TENANT = CLIENTS / "tenant"


class Tenant:
    """A run of one program, which has carried out `orders`."""

    def __init__(self, rig, name, *orders, cgroup=None, **terms):
        self.process = rig.spawn([*rig.prefix(name=name, **terms), TENANT], preexec_fn=cgroup and cgroup.enter)
        self.pid = self.do("pid")
        self.do(*orders)

    def do(self, *orders):
        """Returns the last answer."""
        answers = [int(ask(self.process, order)) for order in orders]
        for order, answer in zip(orders, answers):
            assert answer >= 0 or not order.startswith("fork"), "a fork failed"  # To signal -1 would reach everybody.
        return answers[-1] if answers else None

    def mib(self):
        return resident_bytes(self.pid) / MiB


def service(rig, mib, **terms):
    """It reads its memory at random, and has no reservation."""
    return Tenant(rig, "service", f"fill {mib}", "serve", **{"class": "latency"}, **terms)


def samples(measure, seconds):
    values, end = [measure()], time.monotonic() + seconds
    while time.monotonic() < end:
        time.sleep(0.02)
        values.append(measure())
    return values


def assert_keeps(measure, mib, seconds=2):
    least = min(samples(measure, seconds))
    assert least >= mib, f"it kept only {least:.1f} MiB"


def assert_comes_to(measure, mib, patience=20):
    end = time.monotonic() + patience
    while (held := measure()) < mib:
        assert time.monotonic() < end, f"it got only {held:.1f} MiB"
        time.sleep(0.05)


@pytest.fixture
def make_cgroup():
    """Ask for it before the rig, so that it ends after the programs."""
    with contextlib.ExitStack() as made:
        yield lambda mib: made.enter_context(made_or_skipped(MemoryCgroup, mib))


def crowded_cgroup(make_cgroup, rig, mib):
    """A reservation of that size may be asked for in it, but must wait for neighbours: it has no memory to spare."""
    cgroup = make_cgroup(256)  # A reservation may fill it to 240 MiB, but nothing is spare beyond 224.
    assert ask(rig.spawn([TENANT], preexec_fn=cgroup.enter), f"fill-local {226 - mib}") == "0"
    return cgroup


def anonymous_mib(cgroup):
    """It counts a page that relatives share once."""
    counts = dict(line.split() for line in (cgroup.path / "memory.stat").read_text().splitlines())
    return int(counts["total_rss" if cgroup.is_v1 else "anon"]) / MiB
