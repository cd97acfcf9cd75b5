"""What donors hold, and whether work that moves copies between them comes to its end."""

import json
import math
import time

from local_cluster import SLOWNESS, MiB, wait_until
from repair.test_room_for_repair import await_down

FOUR_RACKS = {"donors": 12, "domains": "abcd" * 3}
STANDSTILL = 6


def mib_of(rig, figure):
    """Of `figure`_bytes in status. A figure that is unknown counts as endless."""
    value = rig.status()[f"{figure}_bytes"]
    return math.inf if value is None else value / MiB


def loads(rig):
    """The MiB of copies on each donor that runs."""
    running = [name for name in rig.donors if name in rig.alive()]
    status = rig.wait_for(lambda status: all(rig.entry(status, name).get("state", "down") != "down"
                                             for name in running))
    return {name: rig.entry(status, name)["committed_bytes"] // MiB for name in running}


def fullest(rig):
    held = loads(rig)
    return max(held, key=held.get)


def problems(rig):
    return [problem["code"] for problem in rig.status()["problems"]]


def await_memory(rig):
    rig.wait_for(lambda status: not any(donor.get("taking_memory", True) for donor in status["donors"]))


def await_write_backs(rig, name, processes=1):
    """Until the run has so many, and none has pages that must leave, or are on their way out."""
    def have_ended():
        fit = [each["resident_bytes"] <= each["quota_bytes"] for each in rig.partitions(name)]
        return fit == [True] * processes and not json.loads(rig.cli("explain", name, "--json").stdout)["outbox_bytes"]

    wait_until(have_ended, what="write-backs to end")


def lose(rig, *donors, host="host0"):
    """Kills them, and returns once the host has noticed."""
    rig.kill(*donors)
    for donor in donors:
        await_down(rig, donor, host)


def reboot_slowly(rig, donor):
    """It comes back empty, after its pages have been repaired."""
    lose(rig, donor)
    rig.await_two_copies()
    rig.start_node(donor, empty=True)
    rig.await_health()


def slow_down_donors(rig, link):
    """For memory that would take long to fill over such links."""
    for donor in rig.donors:
        rig.configure(donor, link=link)
    rig.restart(*rig.donors)
    rig.await_health()


def holds_within(seconds, condition):
    deadline = time.monotonic() + seconds * SLOWNESS
    while not (holds := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return holds


def may_stop(rig, donor):
    return holds_within(10, lambda: rig.cli("ok-to-stop", donor, check=False).returncode == 0)


def assert_dwindles(mib_left, what, standstill=STANDSTILL):
    """The figure must come to 0. That may take any time, but it must not stand still for long."""
    least, since = math.inf, time.monotonic()
    while (left := mib_left()) > 0:
        if left < least:
            least, since = left, time.monotonic()
        assert time.monotonic() - since < standstill * SLOWNESS, f"nothing moves, and {left:.0f} MiB {what}"
        time.sleep(0.2)


def assert_repaired(rig, **how):
    assert_dwindles(lambda: mib_of(rig, "single_copy"), "have one copy", **how)


def assert_shrinks_unless_refused(rig, donor, mib):
    resize = rig.cli("resize", donor, f"{mib}M", "--no-wait", check=False)
    if resize.returncode:
        assert f"cannot shrink {donor}" in resize.stderr
    else:
        assert_dwindles(lambda: loads(rig)[donor] - mib, "have yet to leave")


def seconds_to_repair(rig, watch):
    """How long the rest of the repair will take, at the pace of the next so many seconds."""
    before, began = mib_of(rig, "single_copy"), time.monotonic()
    holds_within(watch, lambda: mib_of(rig, "single_copy") == 0)
    left = mib_of(rig, "single_copy")
    return left * (time.monotonic() - began) / max(before - left, 1)
