"""What this release offers and 0.6.1 lacks must do no harm on a host of 0.6.1."""

import shutil
import signal
import sys

import pytest

from actors import Actor
from cache.test_live_settings import cache_mib, set_host
from local_cluster import BUILD, execute
from runs import ask, next_line, terms_of
from upgrades.test_mixed_fleet import MixedFleet

pytestmark = pytest.mark.parametrize("earlier", ["0.6.1"], indirect=True)

STARTS_HELPERS = """
import subprocess, sys
heap = bytearray(b"far") * (8 << 20)
print("ready", flush=True)
for line in sys.stdin:
    try:
        print(subprocess.run(["true"]).returncode, flush=True)
    except OSError as error:
        print(error, flush=True)
"""


@pytest.fixture
def rig(own_network, make_cluster):
    return make_cluster(MixedFleet, first=BUILD)


def go_back(rig, earlier):
    """By the manual. Returns False if the check of the settings forbids it."""
    rig.install("host0", earlier)
    check = execute(rig.command_of("host0", check_config=True), check=False)
    if check.returncode == 0:
        rig.change("host0", earlier, signal.SIGTERM)
    return check.returncode == 0


@pytest.mark.known_bug("going-back-drops-live-changes", shows="the cache is back at 64 MiB")
def test_a_goal_for_an_absent_run_costs_no_other_change(rig, earlier):
    set_host(rig, "--cache", "96M", "--reserve", "graph=16M")
    set_host(rig, "--reserve", "spare=8M~5%")
    if go_back(rig, earlier):
        assert cache_mib(rig) == 96, f"the cache is back at {cache_mib(rig):.0f} MiB"
        Actor(rig, "graph", "fill 16")
        assert terms_of(rig, "graph")[0] == 16


@pytest.mark.known_bug("going-back-stops-a-looking-runs-execs", shows="its helper gave .*Operation not permitted")
def test_a_run_that_looks_ahead_can_still_start_programs(rig, earlier):
    folder = shutil.copytree(BUILD / "lib/look-ahead", rig.dir / "host0/lib/look-ahead")
    service = rig.start([sys.executable, "-c", STARTS_HELPERS], reserve="8M", look_ahead=True)
    assert next_line(service) == "ready" and ask(service, "") == "0"
    shutil.rmtree(folder)  # The package of 0.6.1 has none.
    if go_back(rig, earlier):
        answer = ask(service, "")
        assert answer == "0", f"its helper gave {answer}"


@pytest.mark.known_bug("refused-set-removes-the-reservation", shows="the refused command left")
def test_a_refused_goal_changes_nothing(rig, earlier):
    assert go_back(rig, earlier)
    Actor(rig, "graph", "fill 16", reserve="16M")
    before = terms_of(rig, "graph")
    refused = rig.cli("set", "graph", "--slowdown=5%", "--reserve=0", check=False)
    assert refused.returncode == 1 and "earlier release" in refused.stderr
    after = terms_of(rig, "graph")
    assert after == before, f"the refused command left {after} of {before}"
