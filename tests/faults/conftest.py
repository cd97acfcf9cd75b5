"""Every fault test has a network namespace to itself, so its packet filters touch nothing else."""

import ctypes
import os
from pathlib import Path

import pytest

from local_cluster import STARVED, execute
from rig import Rig

CLONE_NEWNET = 0x40000000


def pytest_configure(config):
    """Linux may share processors out by session, and nice values then count only within one. Each test gets one.

    In the starved form each process does instead, as under systemd, and no test gets a larger share.
    """
    if hasattr(config, "workerinput") and not STARVED:
        os.setsid()


@pytest.fixture
def larger_share():
    """For a test that needs a core. As one of six on two, this gives it just under that."""
    nice = Path("/proc/self/autogroup")
    applies = not STARVED and os.getsid(0) == os.getpid() and nice.exists()
    if applies:
        nice.write_text("-7")
    yield
    if applies:
        nice.write_text("0")


@pytest.fixture
def own_network():
    """Moves this thread, and so whatever it starts, to a new namespace that has only loopback."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as home:
        assert libc.unshare(CLONE_NEWNET) == 0, os.strerror(ctypes.get_errno())
        try:
            execute(["ip", "link", "set", "lo", "up"])
            yield
        finally:
            assert libc.setns(home.fileno(), CLONE_NEWNET) == 0, os.strerror(ctypes.get_errno())


@pytest.fixture
def owned_memory(monkeypatch):
    """Donors of the default size take their memory too, as real ones do."""
    monkeypatch.setattr(Rig, "UNBACKED_FROM_MIB", 1024)


@pytest.fixture
def make_rig(own_network, make_cluster):
    """Starts a fleet, given the options of Rig.up, and ends it with the test."""
    return lambda **options: make_cluster(Rig, **options)


@pytest.fixture
def rig(make_rig):
    """One host and four donors."""
    return make_rig(donors=4)
